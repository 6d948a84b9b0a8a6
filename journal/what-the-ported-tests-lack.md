# What the ported tests lack

Raft's tests go when Raft does, and no fault that can befall nodes may lose its test or an assertion by that. So the two sets were compared at `10a1a936`, by a model that had ported none of them.
This was done by reading alone. Nothing was run, so "would fail" below is an inference.

`attacks` has 154 tests and `accidents` 97. Their ports have 146 and 104. Files of the same name were compared line by line. For each test or assertion that was left over, a counterpart was sought in `nodes`, the model checks, the simulator's rounds and the crates' own tests.

**There were 18 gaps.** None hid a fault of the nodes, as far as the tests that closed them show.

## To be ported before Raft goes
| | Only on Raft | How it befalls nodes, and what is missing |
|---|---|---|
| | **Checks** | |
| 1 | `tools/check-oblivious` runs `--test attacks` | The shipped binary is never run under Valgrind as a node. `attacks_on_nodes::shipped_build` is written, but ignored, and nothing names it |
| 2 | The library's taint check of two groups | `check_a_node` has one shard. It never gives or takes a partial, and lacks the checks that opened records, partials and noise are marked |
| 3 | The planted bugs `no-deduplication`, `noise-redrawn`, `old-vote-resumed`, `receipt-one-sync-early` and `loss-reported-twice` | **`make planted-bugs` would miss these five today.** They patch code that only Raft runs, but their workload or test now plays nodes. They need `--core raft` now, and twins for nodes later |
| 4 | Other planted bugs that prove the attacks and accidents | 69 of 197 patch Raft's code. Among those whose fault nodes share are both `grace-runs-`, `unlogged-chip-drafts`, `release-not-given-back` and `metric-counts-empty-records`. `ids-of-64-bits` and `overfull-release-given-up` patch shared code, but name tests of `aggregator-host`. Others name seeds with `--core raft` |
| 5 | `accidents::planted` | Nothing else keeps the patches from going stale. It only has to move |
| 6 | `make long-accidents` | It names `--test accidents`, so the nodes' test of twenty minutes is never run |
| | **Tests** | |
| 7 | `f13_a_restore_to_before_a_wipe_is_reported_although_no_witness_remembers` | All disks are wiped, an upload is saved under a new key, two disks go back to before the wipe, and the keepers forget. No written test on nodes has that order |
| 8 | `f13_batches_that_were_never_committed_do_not_hide_a_rollback` | A writer that is cut off stores batches with no vote, and its peers' disks then go back. Only the model check has such orders |
| 9 | `…_gives_the_ledger_no_new_key` and `…_gives_up_nothing_of_the_later_copy` | One of two copies draws a key that the other lacks. The ports' copies differ in batches, and never in keys |
| 10 | The four that refill an empty register from an old copy, a first start, a replica that is behind, or a late write | Keepers refill from each other, and the model check covers that. But no real writer wakes, or has its votes replayed, beside two wiped keepers and before a restore |
| 11 | `f13_a_group_does_not_wait_for_a_witness_whose_address_is_none` | Keepers are tested with a vacant seat. No test puts one in a node's file, wipes two keepers, and demands receipts and a whole hour |
| 12 | In `nodes::draining`: both `rs16_`, `nd51_`, `op14_` and `known_issue_jo8_`. Also `rs40_` | Despite their folder, `two_groups` makes two Raft groups. A triple too can die around its drain, and a node's token can be used to close another shard's hour |
| 13 | In `promises/run`: `j2-group-is-removed`, `j2-control`, `j3-`, `j4-`, `j6-` and `upgrade-without-a-machine` | Nodes make no successors, but a shard can be added, drained and removed, and a machine can be gone during an upgrade. The first five have Rust tests on nodes, without the clients' record. None was found for the last |
| 14 | `a_raft_replica_of_another_build_pages` | A node that cannot keep the right build has a wrong one, as `run_mole` shows. Nothing demands that this pages |
| | **Assertions** | |
| 15 | `a_group_that_is_down_holds_up_only_its_own_phones`, and its twin that encapsulates | They demanded that none of 40 views be refused amid 3,750 phones' retries. The port tries until it has receipts, and its flood is never encapsulated |
| 16 | `leaks::p7_…` compared lists of sizes, and nearly all log lines | The port compares sets, so a secret may change the **number** of files or entries unseen. It also drops all lines of six targets, such as `node::writing`, and the status's `problems` |
| 17 | `…_cannot_fetch_its_keys_stops_nothing_at_midnight` demanded that the group never stall | The port has no such demand, so a stall of up to two minutes passes |
| 18 | `f11_…_disk_fills_…` had a write fail for lack of room, amid receipts | The port restarts the node with a huge reserve, so no write fails. The store's tests, the simulator and `full_disks_page` have real failures, but none then makes that disk the only copy |

Some paths must also change. `nodes` takes `stage.rs` and `tap.rs` from `accidents`, and several of its tests of nodes begin with a Raft group, such as `op5_`, `op12_`, `op13_` and those on `with_its_only_triple_finished`.
`SECURITY.md`, the threat model, the enclave's `measured.rs` and the control of D26 name Raft's tests or Raft.

## Closed with the deletion of Raft's hosts
| Gap | How |
|---|---|
| 1, 5, 6 | The ports took the names `attacks` and `accidents`, which those commands name, and `planted` moved |
| 12 | `two_groups` makes two triples, and the five tests pass as they were. A node's token can still log another shard's hour as lost, so JO8 stays. `rs40_` now demands that a dead triple's coming slot is not lost, since no command need close it |
| 13 | A group is added and another drained, where an upgrade did both. In `j3-` and `j4-` the upgrade waits for a triple that has not started. `j3-` reads each upload's build from its key's quote. Each scenario held in one run |
| 15 | Two tests demand again that none of 40 views be refused, amid bare and amid encapsulated retries |
| 16 | Files and entries are compared as lists. Only six kinds of line about failed calls are left out, of logs and of `problems` |
| 17 | Each day's first receipts must come within 15 s, after which Raft called itself stalled |

`op12_`, `op13_` and one `rc52_` drain the only triple by hand, since no command does. `op3_` and the other `rc52_` remove one triple of two. `op10_`, `op15_` and `op54_` were about successors and the way back, and are gone.
The tests of gaps 15 to 17 passed twenty times each. No bug was planted for them, so they have not been seen to fail.

## What needs no port
| Raft's test or assertion | Why |
|---|---|
| A late close that calls slots unused | A node closes only a finished slot, after reading its batches. `a_slow_counter_cannot_log_the_loss_` has the like for a late loss |
| A shut-out copy's watermarks, its old word from the witnesses, and its last witness | Each copy writes its own segments. `f13_an_earlier_copy_…`, `f13_what_a_running_copy_…` and `f15_` have the fault |
| A new group that waits for the ledger to call it new | Nodes have no such step |
| A clone's disk is refused, and its hour is lost | Nodes count what either clone saved, and the ports demand that |
| A watermark that is cleared and not stored | `no_receipt_leaves_until_two_stores_and_three_keepers_have_synced` |
| `k5_` with the third disk declared lost, and the second half of `r4b_` | `a_missing_batch_is_awaited_…` and `v8_a_release_waits_…` |
| `wrong_group`, a made-up watermark, and a key reached by many routes | Any node takes any shard. Both `a48_` tests, `f13_an_address_…` and the register's `liars` have the rest |
| A group that is late at midnight is left out | Any triple draws any shard's key, and the port demands that none is left out |
| A killed leader is noticed, votes are lost, and cold starts wait | Nodes have no election. `bars` demands receipts under each single fault |
| A loser's or a wiped group's loss is logged at once | Nodes log a loss when they count. The ports demand the same releases |
| The rest of `mishaps::raft` and `fleet::raft`, the mark of a lost machine, a rebuilt binary, and a witness's watermarks | Each is about successors, or has a twin on nodes |

Three ports expect another answer, because nodes give one. A spent token is told `saved`. A retry for a released hour gets no verdict once its list is lost. And a bare upload that is sent again is left out of what the relay's test compares.

## Closed with the deletion of the enclave's requests
| Gap | How |
|---|---|
| 2 | The taint check has two shards, of which one gives its partials over RA-TLS, and it checks all the marks that Raft's did |
| 3, 4 | [The planted bugs](an-enclave-for-one-core.md#the-planted-bugs) that nodes can have were remade |
| 7 | Two tests in `old_disks`. If the third disk has the uploads, the hour must be whole, where Raft gave it up. If it was away, the hour must be unverified |
| 8 | `f13_batches_that_were_never_committed_…`. The writer's peers are frozen until its own store has grown |
| 9 | Both `f15_` in `old_copies`. A copy that lacks a key gives up none of its slots, and a key that went with a copy before its day costs none. A copy is not shut out, so nothing demands that it draw no key |
| 10 | `f13_writers_that_wake_…` and `f13_late_votes_…`. Both fail if a starting keeper believes an empty one. Nodes have no first start or follower that is unlike those writers |
| 11 | `f13_nodes_do_not_wait_for_a_keeper_whose_address_is_none` |
| 14 | `a_node_that_cannot_keep_its_triples_build_pages`. The other two nodes run, so it does not demand that uploads stop |
| 18 | `full_disk`, on a small file system in memory. With no reserve, the store's write itself fails |

The second test of gap 7 at first demanded a loss, and the hour came with none of its ten uploads. That was a wrong guess about what is promised: every disk that ever held them had gone back, with all the keepers.
That is the case in which an hour is [unverified](../docs/witnesses.md#unverified-hours), and it was. Raft's test had kept a disk with the upload, as the first one does.
Each of these ten tests passed twenty times. Only the two of gap 10 have been seen to fail for a planted bug.

## Changed tests
Each was compared with `259f7c71`, or with its first port at `e2b93175`.

| Test | As strict? | Why |
|---|---|---|
| Seeds 2643 and 5580, for 4202 and 5981 | Yes | The test still fails if a seed has no long copying, and every schedule has a new demand. The old seeds remain in `make model-check`, which is not part of CI |
| `calls_or_timeouts` | Yes | A call that times out is replaced by its retry, which may be answered at any time, so the search keeps its orders. It never reaches lineage or the wait for keepers. Only the schedules and four stories do |
| `spent-token/saved` | Yes, for counting | The judge excuses only a second use at the same shard on the same day. It demands that exactly one of the two counts. The refusal itself is gone, which is D26 |
| Two wiped nodes "lose windows or count everything" | Not alone | It accepts a loss even if the third disk has everything. With `f12_two_wiped_disks_lose_nothing_that_the_third_has` and `a_missing_batch_…` it is as strict, and the judge still fails any short release |
| `a56_`, `a36_`, V8, OP86, and keepers that take 7 s | Yes | Every refusal stands. `a36_` also demands the release, V8 and OP86 demand what they had only wished for, and 7 s is past the nodes' wait of 6 s |
| `effort.rs` | Nearly | It has the same depth and the same refusal, but no `COALESCE` under the range. `COALESCE(IF(#, 1, 0), 0)` would be well typed, and keep that |
| `sums::tests::fleets`, with `shares` | **No** | A count with no mark had to hold the whole fleet's events. Now it need hold only those of the phones that answered. `shares` judges by the whole fleet only if the absent are spread over all cohorts, and has no sums, days, quotients or arithmetic. The floor on marked counts is gone, and the floor on unmarked ones is higher |
| `an80_` | **No** | Half of the phones skip the job. It demanded "at least 3". It now demands a share of exactly 100% and a count that is not partial, with the caveat `unmeasured`. So it accepts an interval that excludes the truth |
| The rest of `respondents` | Mostly | Shares are exact, and upper ends must reach the whole count, which is more. In `an72_`, an hour that half skipped has lost its mark |
| `lacks` | Mostly | Likewise. The long job has lost its mark and its assertion on caveats. `…_keeps_its_share_…` has a count of 0, so its upper end is not tested |
| `defaults` | **No** | The test of version 0.1's phones demanded a mark. It now demands only a low end under the true share, which 0 would meet. The sum no longer checks its row's name or its uploads |

The three that are less strict follow [a promise that was narrowed on purpose](the-share-that-answered.md#what-is-given-up). They test the new promise fairly, but they are no evidence for the old one.
They were tightened again with [the share of a region](the-share-of-a-region.md#results). `an80_` demands an upper end that reaches the truth, and `defaults` demands the exact share and the whole row.

## Read again after the deletion
A model that had written none of it compared the tests with `2163fe1d`, by reading. It ran none of them.

| Test or judge | As strict? | Why |
|---|---|---|
| The checker's `tokens.rs` | Yes | The order of the closes fixes which use must count, and every other must not. Without two `frozen` closes out of order, nothing changes. It does not ask whether the earlier slot really could not be counted |
| `promises/check.py` | Yes | Only Raft's branches went |
| The ledger's `offers::` | Yes | One node serves both shards, so a dead group became a call that hangs. Every assertion stands |
| `released::to_tls` | Yes, for nodes | Plain text is now refused before the rotation too. The one dropped refusal was of a deleted route. The two starts from Raft are played only by `make upgrade-test` |
| `released::bridged` | **No** | The bridge's test read a week's estimate that spanned the change. This one reads `check_ins`, which comes from the closes, so a release that lacked the counts in the bridge's checkpoint would pass. A fixture with more phones would mend that |
| `roles` | Yes | Nobody may log a watermark now |
| `rehearse.py` | **In part** | One load spans every step, and each build must take uploads, which is more. But its rate fell from 40 to 20, and the phones and judges of `a628eab1` and `0a02a54c` no longer make it. Their SDKs check in once, at the end |
| `tls.rs` | Yes | Each case that was tolerated is now a refusal |
| The witness's rig, and `an_answer_from_anyone_but_the_keeper_` | Yes | The switchboard and the impostor hold the key for TLS, so they still get as far. The answer must still be `Forged` |
| `sums::tests::fleets` | Yes, and more | It also judges a count by the whole fleet, and has a floor on marked counts again. It is still less than at `259f7c71` where the absent crowd one row |
| `an80_`, `defaults` | Yes, and more | Upper ends must reach the truth. The test of 0.1's phones is not part of CI |
| `lacks` | Yes, of a changed promise | A release from before a schema's growth must now have no mark. It demands the exact caveats of six releases |
| `hostile_host` | Yes, and more | It now demands that each section's uses are exact, and that a release is a named checkpoint's. Its first port demanded the last slot's checkpoint, and was loosened to any in the range. `a_partial_comes_only_from_` and `a65_` have that rule |
| The taint check | Yes | Two shards, RA-TLS, and every check of marks |
| The simulator's judge and seeds | Yes, and more | Nodes keep their seeds, rounds and draws. Closes are judged, and false damage is now seen. The planted bug `count-outruns-its-enclave` was dropped because no seed caught it |
| The model check | Yes | The same assertion now covers seals that stores vouch for |
| `nodes::draining`, `removing`, `stalls` | Yes | `op12_` and `op13_` set up by hand what no command does. `jn15_` demands what it had wished for |
| `jn14_` | **No** | It was one core, 100 a second and 90 s. It is four cores, 300 a second and 150 s, and is still not part of CI. [The earlier case still fails](homes.md#results), and has neither a test nor a row among the known issues |
| `a_slow_node_is_waited_for_` | **No** | It had three replicas, and demanded that no second copy be sent. With one node none can be. Nodes are hedged on purpose, and `a_batch_has_few_copies_` bounds that |
| `an2_`, and the case `an2` of `two_fleets_with_different_truths_` | Yes | The first now demands the true count. The second showed that two fleets gave one release, which `(other)` has ended |
| `attacks::routing` | Yes, of a changed rule | Fronts take turns, and each must carry exactly its own |

**The 18 gaps.** Fifteen are closed: each has the test or command that the tables above name, and it asserts what the gap asked for. Three are closed in part.

| Gap | What is left |
|---|---|
| 3, 4 | `make planted-bugs` has not been run. Five patches that name a workload were last caught on Raft, and two were not remade |
| 15 | With two triples the other one answers the retries, so they do not pile up as they did. Only `the_operator_cannot_thin_` floods a relay whose only triple is down, and it demands less, and sends nothing encapsulated |

Of the closed ones, 6 and 13 are outside CI, and most have never been seen to fail.

**Deleted tests.** Of 2,881 tests at `2163fe1d`, 422 have a name that is gone. Most are about Raft, watermarks or the importer, or were renamed. They were matched by name, and read only where that left doubt. Two faults can befall nodes and have no test.

| Deleted | What is untested |
|---|---|
| `a_group_makes_only_so_many_keys_in_a_witnessed_day` | A node refuses a shard's 65th key of a day, with `too_many_keys`. No test reaches that line |
| `stores_that_fail_are_asked_for_one_batch_until_they_answer` | A counter asked a slow store for less. It now asks for an excerpt of up to 4 MiB, and waits longer after each failure, from 3 s up to 90. No test was found in which only that longer wait gets an excerpt through |

## Restored
A model that had ported none of the tests compared them with `259f7c71` once more, and ran what it changed.

| What had become less strict | Now |
|---|---|
| `slow-restore` restarted a peer in the middle of a restore, by a coin's toss | It always does, if the restore takes over 10 s and the server is still not ready |
| The simulator had no slow reads, and no test needed a counter's longer wait | In the round `slow-reads`, every store takes 4 s over each file of batches, and receipts and a release must come |
| `expect` sent a batch again after `Unknown`, without reading that answer's other outcomes | Every outcome of every try must be the verdict, `Unknown` or `Retry`. Raft's also tried again, after `Retry` |
| `leaves_unopened` accepted `Unknown`, which a node that merely lags also says. One `Retry` hid a batch's receipts | It reads each outcome, demands the same of a damaged copy, and demands that the node says that it gives no receipts |
| `too_many_keys` | `a_shard_gets_only_so_many_keys_for_one_day`, also across a restart |
| Gap 15: no flood at a relay whose only triple is down was encapsulated | `nor_can_he_if_the_uploads_that_wait_are_encapsulated`. No test yet piles up retries at one triple while another serves |
| No standby issuer was struck before it counted four keepers | `a_standby_that_counts_only_three_keepers_…` |
| Two of the issuer's planted bugs had no successors | `register-name-not-synced`, and `request-outlives-its-ballot` with a new test. Both older tests of an outbid issuer mostly let its heartbeat find that out, before any request |

**Left as it is.**

| What | Why |
|---|---|
| `holds` reads disks | Raft's asked the host how many ids it had. The bytes on each disk are better evidence. Nodes may store an upload twice, so only a release shows that it counted once |
| `play_with_another_build` | It demanded that the status names a replica's wrong build. Every simulated build runs the same code, and `a_node_that_cannot_keep_its_triples_build_pages` demands it of real ones |
| The simulator excuses a last silence | Only for the time from when a round had struck half of some set of peers until its repair. It is wider than it need be, since a server that has restarted still counts as struck. To narrow it needs thousands of seeds, which were not played |
| `released::bridged` | Its week has only five uploads in the bridge's checkpoint, which noise hides. It needs a new fixture from the bridge's programs |

**What slow reads showed.** At first the reads took 4 s from the round's start. Nothing was lost, but one count took 61 s, and receipts stopped twice for over 5 s although writes were fast.
By the code, a store's lists waited for the same threads as its reads, which a refill's 16 copies can fill. Since `7e51ce22` they do not. The writers logged all three stores as failing.

`c9979ae0` then eased the round: 3.2 s, from when a release was due, with no demand for receipts. A second reader objected, and the first form is back. With the store's fix, receipts go on in all of seeds 1 to 20, and `counter-never-waits-longer` is still caught.
But in seeds 7 and 10 no release comes within the round's two minutes. In seed 10 each of five nodes takes the count over in turn, and each begins again with a wait of 3 s. We read no further. That is SR1 among the known issues.

**The chance failure of `leaks::p7_`.** The test holds a release back, so one node after another takes over and stores a draft of its own. It copied the disks after the first, when a busy machine may have two.
To count drafts as a set would hide a secret that changed their number. So it waits until all six nodes have drawn, after which nothing more is written, and demands exactly six.

**One harness.** `lab/harness` holds what test programs had borrowed from each other by `#[path]`. Its `Site` now makes and starts the deployment of every test in `ops/cli/tests` that starts one by itself, but for one in `fleet::rolling`.
The others leave that to `tally up` or `tally fleet`. What the tests build on a `Site` is still many: the structs named `Stage`, the issuer's `Office` and the attacks' `Operator` each set a clock and wait in a way of their own.
The ledger, the witness and the register keep their rigs.
