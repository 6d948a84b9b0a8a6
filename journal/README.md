# The journal

Each page records one design decision, as it was made: the problem, the options that were tried with their numbers, the wrong guesses, and why one was chosen.
A page's figures and file names are those of its time. [The documents](../README.md) describe the system as it is now.

Where a later decision replaced part of a page, this index says so.

## What a phone does
- [Keeping rows that did not count](keeping-rows-that-did-not-count.md)
- [Integers beyond their range](integers-beyond-their-range.md)
- [One stopped run upset Android's timetable for good](a-stopped-worker.md)
- [A check-in is one GET and one POST](one-get-per-check-in.md)
- [The phone's limits](phone-limits.md)
- [What a phone stores, and in what order](phone-storage.md). Replaced in part (how a recorded event is written, and when it is erased): see [cheap-recording](cheap-recording.md), [carrying-forward](carrying-forward.md).
- [Carrying events forward, and waiting for actions](carrying-forward.md)
- [Consent first, and files of other versions](consent-and-formats.md)
- [Making it cheap to record an event](cheap-recording.md)
- [Hiding a phone's warnings from a stopwatch](phone-timing.md)
- [What a phone computes](questions.md)
- [Bounds are applied by reading a record](records.md)
- [Metering privacy on the phone](metering.md)
- [Drawing a cohort, and metering narrow counts apart](drawing-a-cohort.md)
- [Measuring the days that phones lose](days-lost.md)
- [Demanding mitigations in a report](mitigations-in-reports.md)
- [Post-quantum uploads](post-quantum-uploads.md)
- [Letting the protocol grow](letting-the-protocol-grow.md)

## The SDK and the packages
- [Stopping a run](stopping-a-run.md)
- [Packages for Android and iOS, without their makers' tools](sdk-packages.md)
- [Cryptography that builds for phones](portable-cryptography.md)
- [A sandbox for one phone](a-sandbox-for-one-phone.md)
- [A phone in a browser](a-phone-in-a-browser.md)
- [The phone SDK](sdk.md). Replaced in part (recording, the daily work and the library's size): see [sdk-recording](sdk-recording.md), [sdk-daily-work](sdk-daily-work.md), [sdk-size](sdk-size.md).
- [Recording without waiting](sdk-recording.md)
- [One call for the daily work, and the SDK's own HTTPS](sdk-daily-work.md). Replaced in part (late runs, and models after an opt-out): see [carrying-forward](carrying-forward.md), [consent-and-formats](consent-and-formats.md).
- [Typed calls from the schema](sdk-typed-calls.md)
- [Keeping the library under 3 MB](sdk-size.md)
- [Packages](packages.md)

## Tokens
- [Whether a token should last 32 days](how-long-a-token-lasts.md)
- [A token for a new handset](a-token-for-a-new-handset.md)
- [A token for a run of days](tokens-for-a-run-of-days.md). Replaced in part (the wait after a reinstall): see [the-recovery-secret](the-recovery-secret.md).
- [The recovery secret](the-recovery-secret.md)
- [A hint in place of trials (PH8, PH30, PH52)](a-hint-in-place-of-trials.md)
- [Issuing tokens](issuing-tokens.md). Replaced in part (daily tokens and the register's file): see [tokens-for-a-run-of-days](tokens-for-a-run-of-days.md).
- [Verdicts on late uploads](verdicts-on-late-uploads.md)
- [Verdicts that need no key](verdicts-without-a-key.md)
- [One table of ids](one-table-of-ids.md)
- [Spending a token once](spending-tokens.md). Replaced in part (the two sets of ids): see [one-table-of-ids](one-table-of-ids.md).
- [One lineup a day](one-lineup-a-day.md)
- [Weights](weights.md)

## The relay
- [Uploads go from relay to front in bundles, bare, by their key](bundles.md)
- [Oblivious HTTP, and the second key exchange](oblivious-http.md). Replaced in part (encapsulation as the default): see [bundles](bundles.md).
- [A front could tag phones through an honest relay](tagging-through-the-relay.md)

## The enclave
- [An enclave for one core](an-enclave-for-one-core.md)
- [An enclave without I/O](an-enclave-without-io.md)
- [Phones seal with HPKE, and one replica opens](where-uploads-are-opened.md). Replaced in part (X25519 alone): see [post-quantum-uploads](post-quantum-uploads.md).
- [Counting without looking](oblivious-counting.md)
- [The noise sampler, and how we know that it works](noise-sampler.md). Replaced in part (the first sampler): see [oblivious-counting](oblivious-counting.md).
- [Releases that are too large, and too many keys](bounds.md). Replaced in part (the sparse table): see [oblivious-counting](oblivious-counting.md).
- [X25519 in batches](x25519-in-batches.md)
- [Old disks go stale](old-disks-go-stale.md)

## Whom phones and engineers trust
- [Attestation: the chip, quotes and attested TLS](attestation.md). Replaced in part (the format of quotes): see [sev-snp-evidence](sev-snp-evidence.md).
- [SEV-SNP evidence, and endorsed chips](sev-snp-evidence.md)
- [Endorsements](endorsements.md)
- [Why some limits cannot be removed](limits-that-no-design-removes.md)
- [Attested answers](attested-answers.md)
- [Reproducible builds](reproducible-builds.md)
- [What the auditor calls a failure](auditor.md)
- [Offers that phones accept and the catalog ignores](offers-with-no-effect.md)
- [A token for each role](a-token-for-each-role.md). Replaced in part (fronts' copies of the directory): see [one-configuration](one-configuration.md).

## The ledger
- [Who writes the offers](offers.md)
- [From a committed entry to a witnessed one](cosigning.md)
- [A witness that cannot trust its own disk](witness-restarts.md)
- [Keepers apart from witnesses, so that stock witnesses serve](keepers-and-stock-witnesses.md)
- [Wrong clocks](wrong-clocks.md)

## Replication, recovery and loss
- [The tail across regions](the-tail-across-regions.md)
- [Questions for many machines](on-many-machines.md)
- [Hedges in vain, and bundles that are read only to be refused](hedges-in-vain.md)
- [Stores vouch for a seal](stores-vouch-for-a-seal.md)
- [Regions, and the round trips of a receipt](regions.md)
- [Refusing what needs the bridge](refusing-what-needs-the-bridge.md)
- [Reading only a shard's own sections](reading-only-a-shards-sections.md)
- [Inquiries from two pages](inquiries-from-two-pages.md)
- [Shards get homes](homes.md)
- [Counting in two stages](counting-in-two-stages.md)
- [Where nodes seemed worse than Raft](where-nodes-seemed-worse.md)
- [The bridge from Raft to nodes](the-bridge.md)
- [Sealers accept lineage](sealers-accept-lineage.md)
- [How a store keeps batches](the-store.md)
- [Counting afterwards, from an agenda](counting-afterwards.md)
- [The core, before it was built](the-core-on-paper.md)
- [Writing and sealing segments](segments.md)
- [Receipts from nodes, and how fronts choose a node](receipts-from-nodes.md)
- [Searching the writer's and sealer's own code](searching-segments.md)
- [A node's enclave, its keys, and two builds](a-nodes-enclave.md)
- [One register for segments, the ledger and the issuer](register.md)
- [The issuer on the register, with a standby](the-issuer-on-the-register.md)
- [A keeper's entries on disk](keepers-entries-on-disk.md)
- [Deleting Raft](deleting-raft.md), with both cores on the same traffic
- [The ledger without Raft](the-ledger-without-raft.md)
- [The ledger's modules](the-ledgers-modules.md)
- [Metrics](metrics.md)
- [A close belongs to a key, and carries a random mark](closes-and-loss.md)
- [Probes decide when a slot has had its grace](probes.md)

## Jobs and their answers
- [Where features met](where-features-met.md)
- [Weeks, warehouses and bands](weeks-and-warehouses.md)
- [Twenty questions](twenty-questions.md)
- [Looking for wrong numbers](looking-for-wrong-numbers.md)
- [Leading with the answer](the-consoles-answer.md)
- [Teams, quotas, amendments and small fleets](teams.md)
- [Distinct phones, days and steps](steps.md)
- [Room for 200 jobs](room-for-200-jobs.md)
- [Ways to stretch the privacy budget, in simulation](budgets-on-paper.md)
- [Rollouts, and a verdict that may be read daily](rollouts.md)
- [Rates per phone, and sums in units](rates-per-phone.md)
- [Percentiles in classes](percentiles-in-classes.md)
- [Pausing jobs for an incident](pauses.md)
- [Outbreak alerts](outbreak-alerts.md)
- [A first answer within three hours](lead-ins.md)
- [Domains beside a dimension](domains-beside-a-dimension.md)
- [A floor under estimates, and two more wrong numbers](a-floor-under-estimates.md)
- [The share of a region](the-share-of-a-region.md)
- [The fleet's size as a setting](the-fleets-size.md)
- [A cohort for other values](a-cohort-for-other-values.md)
- [The share that answered](the-share-that-answered.md)
- [Tests are not numbers, and text is not a column](tests-are-not-numbers.md)
- [Rolls, and the schema that a job needs](rolls.md)
- [What the console implied](what-the-console-implied.md)
- [One line for each release, and denominators in names](one-line-and-named-denominators.md)
- [Jobs in SQL](jobs-in-sql.md)
- [SQL that analysts type by habit](sql-by-habit.md)
- [Nobody asks for a release](releases-follow-a-schedule.md)
- [Admitting jobs](admitting-jobs.md)
- [Intervals for rates and percentiles](intervals.md). Replaced in part (for jobs that give no bounds): see [right-answers-by-default](right-answers-by-default.md).
- [Right answers under the default options](right-answers-by-default.md)
- [Measuring coverage, and counting by the day of the event](measuring-coverage.md)
- [Phones beyond the wide cap](phones-beyond-the-wide-cap.md)
- [Jobs that last](jobs-that-last.md)
- [Trying a job without a cluster](trying-a-job.md). Replaced in part (files of events): see [reading-event-files](reading-event-files.md).
- [Reading people's files of events](reading-event-files.md)
- [What engineers are told, and what they are stopped from doing](engineers-api.md)
- [The engineers' API](api.md)
- [The console](console.md)

## The cost of a check-in
- [The bars, as they stood when Raft was deleted](the-bars-on-raft.md)
- [Ten thousand a second on four cores](ten-thousand-a-second.md)
- [The end of a slot](the-end-of-a-slot.md)
- [Making room for receipts](making-room-for-receipts.md)
- [The headline, once nodes were the default](the-headline-on-nodes.md)
- [RSA in vector lanes](rsa-in-lanes.md)
- [ML-KEM for a round's handshakes at once](ml-kem-in-lanes.md)
- [A cheaper check-in](a-cheaper-check-in.md)
- [X25519 public keys in vector lanes](public-keys-in-lanes.md)
- [The issuer's powers in doubles](rsa-in-doubles.md)
- [Reusing the block that was freed last](warm-blocks.md)
- [Where the fixed costs go](fixed-costs.md)
- [The roofline of a check-in](the-roofline-of-a-check-in.md)
- [Counting beside check-ins](counting-beside-check-ins.md)
- [Cost follows the live jobs](cost-follows-the-live-jobs.md)
- [Where the time goes at 30,000 check-ins a second](where-the-time-goes.md)
- [Benchmarking the default deployment](benchmarking-the-default.md), and [the headline of version 0.1](the-headline-of-version-0-1.md)
- [An honest benchmark](an-honest-benchmark.md)
- [What a phone's connection costs the relay](a-phones-connection.md), and [one loop for many connections](one-loop-for-many-connections.md)
- [What is left in a check-in, and what we could take out](what-is-left-in-a-check-in.md)
- [A round's handshakes and writes are done together](working-in-rounds.md). Replaced in part (its rule for refusing): see [refusing-quickly](refusing-quickly.md).
- [What limits a front on two cores](front-capacity.md)
- [The front works on few threads, and wakes them seldom](front-threads.md)
- [Transport: one clock per connection](transport.md)
- [Measuring scale](scaling.md)
- [A million check-ins a second, and a whole day](a-million-a-second.md)
- [Making the benchmark able to fail](measuring-the-bars.md)
- [Earlier benchmarks](earlier-benchmarks.md)

## Overload and slow disks
- [Under overload, a thread refuses a share that follows its wait](refusing-quickly.md)
- [Overload that ends with its cause](overload-that-ends.md)
- [A stall is not an overload](stalls.md)
- [Why a backlog of phones was sometimes not worked off](working-off-a-backlog.md)

## Running it
- [Other parties' servers](other-parties-servers.md)
- [A stalled log](a-stalled-log.md)
- [Metrics, logs and stopping](operating.md)
- [Paging on every outage](paging-on-every-outage.md)
- [Every role, with every sickness](every-role-every-sickness.md)
- [Changing what is running](changing.md). Replaced in part (the directory): see [one-configuration](one-configuration.md).
- [The configuration is one logged document](one-configuration.md)
- [Certificates, sign-in and results in Prometheus](fitting-into-a-company.md)
- [A second binary for simulators, attackers and judges](a-second-binary.md)
- [The demo: a clock that waits, and a cheat that is real](demo.md). Replaced in part (the demo that ended with its story): see [the-demo-as-a-sandbox](the-demo-as-a-sandbox.md).
- [The demo as a sandbox](the-demo-as-a-sandbox.md)
- [A quicker demo](a-quicker-demo.md)
- [A newcomer's first hour](a-newcomers-first-hour.md)
- [What strangers lacked](what-strangers-lacked.md)
- [Following the manual](following-the-manual.md)

## Testing
- [What the ported tests lack](what-the-ported-tests-lack.md)
- [The commands, the demo and the fleet on nodes](the-commands-on-nodes.md)
- [What a seed's run depends on](what-a-seed-depends-on.md)
- [Three lanes of tests](three-lanes.md)
- [Runs of CI](runs-of-ci.md)
- [What the attacks and accidents found on nodes](the-fault-tests-on-nodes.md)
- [Simulating nodes](simulating-nodes.md)
- [Judging nodes](judging-nodes.md)
- [One pool of tests, and stages side by side](fast-ci.md). Replaced in part (the one pool): see [three-lanes](three-lanes.md).
- [A quick build for the demo and daily work](quick-builds.md). Replaced in part (which crates are optimised): see [a-quicker-demo](a-quicker-demo.md).
- [Testing upgrades](testing-upgrades.md)
- [Judging a run from outside](history-checker.md)
- [A rush that could not overflow](a-rush-that-could-not-overflow.md)
- [What lost disks excuse](what-lost-disks-excuse.md)
- [Stated limits, and contradictions, held against the requirements](limits-against-the-requirements.md)
- [KD7, JN26, KD28, JN27: limits that break no promise](limits-that-break-no-promise.md)
- [Which of 0.1's caveats were faults](caveats-that-were-faults.md)
- [Simulating a fleet](fleet.md)
- [Tokens for simulated phones](tokens-for-simulated-phones.md)
- [A fleet on several machines](fleets-on-several-machines.md)
- [Many clusters on one machine, and none left behind](running-clusters.md)
- [A simulated kernel beneath unchanged code](a-kernel-beneath-the-code.md)
- [A disk that loses writes](a-disk-that-loses-writes.md)
- [Fuzzing](fuzzing.md)
- [Attacking the whole system as its operator](attacks.md)
- [Showing that the checks can fail](planted-bugs.md). Replaced in part (the rig for power cuts): see [a-disk-that-loses-writes](a-disk-that-loses-writes.md).
- [Testing secrets, and sizes that no test reaches](testing-secrets-and-scale.md)
- [Breaking the system at random](fault-campaign.md)
- [Checking from outside](checking-from-outside.md)
- [Checking the switch to nodes from outside](checking-the-switch.md), [homes and seals](checking-homes-and-seals.md), [standbys and teams](checking-standbys-and-teams.md), and [everything without Raft](checking-without-raft.md)
- [The check of `b229b03a`](the-last-check-of-b229b03a.md)
- [Checking the promises after 0.1](promise-checks.md)

## Mending `0a02a54c`
- [What the fixes cost a check-in](what-the-fixes-cost-a-check-in.md)
- [A secret for each token, and a vault for several folders](a-secret-for-each-token.md)
- [A timetable that guesses nothing](a-timetable-that-guesses-nothing.md)
- [Intervals that hold for each cohort](intervals-for-each-cohort.md)
- [Jobs that were compiled wrongly](jobs-that-were-compiled-wrongly.md)
- [Numbers that no release holds](numbers-that-no-release-holds.md)
- [The console draws what it is given](the-console-draws-what-it-is-given.md)
- [The work that CI refused](the-refused-work.md)
- [What a row lacks](what-a-row-lacks.md)
- [Phones that do not answer](phones-that-do-not-answer.md)
- [Counting respondents](counting-respondents.md)

## Mending `7b0cf15e`
- [Bounded overload: a budget for copies, and queues that are bounded in time](bounded-overload.md)
- [Changes name the state that they were decided on](changes-name-their-state.md)
- [Limits and intervals](limits-and-intervals.md)
- [One daily work for apps and pages](one-daily-work-for-apps-and-pages.md)
- [Rates and percentiles in a job with no room for pairs](only-wide-caps.md)
- [The work that CI refused](the-work-that-ci-refused.md)
- [Testing the fixes of `7b0cf15e`](testing-the-fixes-of-7b0cf15e.md)

## Mechanisms that are gone
[Their pages](retired/README.md) are kept apart: Raft groups, watermarks and cold starts, and the ledger on Raft.

## Bugs
[Each bug has a page](bugs/README.md) that says how it showed, what caused it, and how it was fixed.
