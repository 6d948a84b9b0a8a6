# The journal

Each page records one design decision, as it was made: the problem, the options that were tried with their numbers, the wrong guesses, and why one was chosen.
A page's figures and file names are those of its time. [The documents](../README.md) describe the system as it is now.

Where a later decision replaced part of a page, this index says so.

## What a phone does
- [A check-in is one GET and one POST](one-get-per-check-in.md)
- [The phone's limits](phone-limits.md)
- [What a phone stores, and in what order](phone-storage.md). Replaced in part (how a recorded event is written): see [cheap-recording](cheap-recording.md).
- [Making it cheap to record an event](cheap-recording.md)
- [Hiding a phone's warnings from a stopwatch](phone-timing.md)
- [What a phone computes](questions.md)
- [Bounds are applied by reading a record](records.md)
- [Metering privacy on the phone](metering.md)
- [Post-quantum uploads](post-quantum-uploads.md)

## The SDK and the packages
- [The phone SDK](sdk.md). Replaced in part (recording, the daily work and the library's size): see [sdk-recording](sdk-recording.md), [sdk-daily-work](sdk-daily-work.md), [sdk-size](sdk-size.md).
- [Recording without waiting](sdk-recording.md)
- [One call for the daily work, and the SDK's own HTTPS](sdk-daily-work.md)
- [Typed calls from the schema](sdk-typed-calls.md)
- [Keeping the library under 3 MB](sdk-size.md)
- [Packages](packages.md)

## Tokens
- [A token for a run of days](tokens-for-a-run-of-days.md)
- [Issuing tokens](issuing-tokens.md). Replaced in part (daily tokens and the register's file): see [tokens-for-a-run-of-days](tokens-for-a-run-of-days.md).
- [One table of ids](one-table-of-ids.md)
- [Spending a token once](spending-tokens.md). Replaced in part (the two sets of ids): see [one-table-of-ids](one-table-of-ids.md).
- [One lineup a day](one-lineup-a-day.md)
- [Weights](weights.md)

## The relay
- [Uploads go from relay to front in bundles, bare, by their key](bundles.md)
- [Oblivious HTTP, and the second key exchange](oblivious-http.md). Replaced in part (encapsulation as the default): see [bundles](bundles.md).
- [A front could tag phones through an honest relay](tagging-through-the-relay.md)

## The enclave
- [An enclave without I/O](an-enclave-without-io.md)
- [Phones seal with HPKE, and one replica opens](where-uploads-are-opened.md). Replaced in part (X25519 alone): see [post-quantum-uploads](post-quantum-uploads.md).
- [Counting without looking](oblivious-counting.md)
- [The noise sampler, and how we know that it works](noise-sampler.md). Replaced in part (the first sampler): see [oblivious-counting](oblivious-counting.md).
- [Bounding the pause in applying uploads](bounding-the-pause.md)
- [Releases that are too large, and too many keys](bounds.md). Replaced in part (the sparse table): see [oblivious-counting](oblivious-counting.md).
- [X25519 in batches](x25519-in-batches.md)
- [Old disks go stale](old-disks-go-stale.md)
- [What a review of the aggregator changed](aggregator-review.md). Replaced in part (the aggregator as one program): see [an-enclave-without-io](an-enclave-without-io.md).

## Whom phones and engineers trust
- [Attestation: the chip, quotes and attested TLS](attestation.md). Replaced in part (the format of quotes): see [sev-snp-evidence](sev-snp-evidence.md).
- [SEV-SNP evidence, and endorsed chips](sev-snp-evidence.md)
- [Endorsements](endorsements.md)
- [Attested answers](attested-answers.md)
- [Reproducible builds](reproducible-builds.md)
- [What the auditor calls a failure](auditor.md)
- [Offers that phones accept and the catalog ignores](offers-with-no-effect.md)
- [A token for each role](a-token-for-each-role.md)

## The ledger
- [Who writes the offers](offers.md)
- [From a committed entry to a witnessed one](cosigning.md)
- [A witness that cannot trust its own disk](witness-restarts.md)
- [Wrong clocks](wrong-clocks.md)
- [A ledger that lost its disks takes the log back from its witnesses, and releases from the fronts](refilling-the-ledger.md)
- [The ledger reads blobs from its checkpoint](blobs-on-disk.md)

## Replication, recovery and loss
- [The write-ahead log and checkpoints](write-ahead-log.md). Replaced in part (its place inside the enclave): see [an-enclave-without-io](an-enclave-without-io.md).
- [Restarts and cold start](restarts-and-cold-start.md)
- [A cut that moves, and a step that nobody answers](a-cut-that-moves.md)
- [A failed sync and the page cache](a-failed-sync-and-the-page-cache.md)
- [A killed leader is noticed by its closed connections](failover.md)
- [A close belongs to a key, and carries a random mark](closes-and-loss.md)
- [A slot's grace counts only time in service](grace-counts-time-in-service.md)
- [A restored group must prove that its view of the ledger is fresh](rollback-detection.md). Replaced in part (its place inside the enclave): see [an-enclave-without-io](an-enclave-without-io.md).
- [One rollback costs slots once](one-rollback-costs-slots-once.md)

## Jobs and their answers
- [Jobs in SQL](jobs-in-sql.md)
- [Nobody asks for a release](releases-follow-a-schedule.md)
- [Admitting jobs](admitting-jobs.md)
- [Intervals for rates and percentiles](intervals.md)
- [Jobs that last](jobs-that-last.md)
- [Trying a job without a cluster](trying-a-job.md)
- [What engineers are told, and what they are stopped from doing](engineers-api.md)
- [The engineers' API](api.md)
- [The console](console.md)

## The cost of a check-in
- [Benchmarking the default deployment](benchmarking-the-default.md)
- [What a phone's connection costs the relay](a-phones-connection.md)
- [What is left in a check-in, and what we could take out](what-is-left-in-a-check-in.md)
- [What a batch costs a group, and what makes it late](rounds.md)
- [A round's handshakes and writes are done together](working-in-rounds.md). Replaced in part (its rule for refusing): see [refusing-quickly](refusing-quickly.md).
- [What limits a front on two cores](front-capacity.md)
- [The front works on few threads, and wakes them seldom](front-threads.md)
- [Transport: one clock per connection](transport.md)
- [A late leader's batches go to its followers](relieving-the-leader.md)
- [Measuring scale](scaling.md)
- [A million check-ins a second, and a whole day](a-million-a-second.md)
- [Making the benchmark able to fail](measuring-the-bars.md)
- [Earlier benchmarks](earlier-benchmarks.md)

## Overload and slow disks
- [Under overload, a thread refuses a share that follows its wait](refusing-quickly.md)
- [A stall is not an overload](stalls.md)
- [Why a backlog of phones was sometimes not worked off](working-off-a-backlog.md)
- [Telling a slow group from a dead replica](slow-disks.md)

## Running it
- [Metrics, logs and stopping](operating.md)
- [Paging on every outage](paging-on-every-outage.md)
- [Changing what is running](changing.md)
- [Certificates, sign-in and results in Prometheus](fitting-into-a-company.md)
- [A second binary for simulators, attackers and judges](a-second-binary.md)
- [The demo: a clock that waits, and a cheat that is real](demo.md). Replaced in part (the demo that ended with its story): see [the-demo-as-a-sandbox](the-demo-as-a-sandbox.md).
- [The demo as a sandbox](the-demo-as-a-sandbox.md)
- [A newcomer's first hour](a-newcomers-first-hour.md)

## Testing
- [Judging a run from outside](history-checker.md)
- [A rush that could not overflow](a-rush-that-could-not-overflow.md)
- [What lost disks excuse](what-lost-disks-excuse.md)
- [Simulating a fleet](fleet.md)
- [Tokens for simulated phones](tokens-for-simulated-phones.md)
- [A fleet on several machines](fleets-on-several-machines.md)
- [Many clusters on one machine, and none left behind](running-clusters.md)
- [A simulated kernel beneath unchanged code](a-kernel-beneath-the-code.md)
- [A disk that loses writes](a-disk-that-loses-writes.md)
- [A model that calls the real decisions](model-checking.md)
- [Fuzzing](fuzzing.md)
- [Attacking the whole system as its operator](attacks.md)
- [Showing that the checks can fail](planted-bugs.md). Replaced in part (the rig for power cuts): see [a-disk-that-loses-writes](a-disk-that-loses-writes.md).
- [Testing secrets, and sizes that no test reaches](testing-secrets-and-scale.md)
- [Breaking the system at random](fault-campaign.md)
- [Checking from outside](checking-from-outside.md)
- [An independent check under faults](an-independent-fault-check.md)
- [The fault check before the split](the-fault-check-before-the-split.md). Replaced by [the page on reliability](../docs/reliability.md).
- [A keyring that is older than its log](a-keyring-older-than-its-log.md)
- [Earlier fault runs](earlier-fault-runs.md)
