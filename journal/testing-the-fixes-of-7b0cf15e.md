# Testing the fixes of `7b0cf15e`

Three independent tests of `c03b216c` looked for new bugs, and six more tried to break the fixes. None was by someone who wrote the code. Each find was shown on the real programs, with a control.

| Of | Part | Finds | What held |
|---|---|---|---|
| `c03b216c` | The core under load, and clients' records | LA1 to LA4 | Four storms with 327 faults and 8,410 saved uploads. 1,599,067 uploads at 15,200 a second, exactly. The largest slot had only 813,000 |
| `c03b216c` | SDK, SQL and exports | CA1 to CA13 | 11,000 random comparisons of two columns agreed with SQLite. Thirty real phones over ten days |
| `c03b216c` | The operator's tools | OA1 to OA7 | Seven runs of random procedures, two from `7b0cf15e` |
| `3f187e36` | Absences, enclaves, alerts | FA1 to FA6; five were regressions | 98 kills and freezes of enclaves, with 924 uploads counted once |
| `d6d80472` | Overload | FB1 to FB3; two regressions | Four records with 183 faults and 5,548 saved uploads, two across an upgrade |
| `d6d80472` | Browsers | FC1 to FC5; three regressions | Old and new tabs together counted exactly |
| `17524088` | Numbers, jobs and rollouts | FE1 to FE6, all regressions | Changes that race, at each step of a rolling upgrade |
| `93e048dd` | Seals, the issuer, rotations | FF1 to FF7; five regressions | Three storms with 190 faults and 4,671 saved uploads. 5,891 tokens, and no second one |
| `93e048dd` | The phone's format 6, exits | FG1 to FG5; two regressions | Folders of `7b0cf15e` opened whole in mid-funnel |

So 56 finds, and the last tests still found new ones. The records were judged by an earlier tester's checker, and none after `93e048dd`.
Two fixes were taken back, since their regressions were worse: those of FA2 and RR4. Nobody but their authors has tested the fixes of FB1, FB3, FE1 to FE6, FF5 and FG2 to FG4, or those two reversals.

**A wrong start.** The test of numbers was first handed programs from before the fixes, since a stale `Cargo.lock` had failed the build unseen. It noticed, and took another build.

## Finds that are open

| Id | How it showed | Cause |
|---|---|---|
| FA2, FF4 | [See RR1](bugs/rr1-a-failed-read-was-taken-for-an-absent-batch.md) | |
| FF6 | With syncs of 2.1 s at a standby, it refused 19 of 91 requests | `record` and `copy` in `desk/standing_by.rs` write in turn. `copy` could take the waiting verdicts into its own write |
| FG1 | After two opt-outs, a thawed tab wiped a later opt-in's rows | The note in `web/withdrawals.ts` holds one id |
| FG4 | An opt-out in a tab of the earlier package throws, and the browser uploads the next day | That tab is locked out of the database. Only a new tab that is open hears it |
| FG5 | A full table loses a funnel's step if another table's events lie between | `fold` in `rows/bounds.rs` |
| CA1, CA4, CA6, CA7 | They are now marked or listed, and the numbers are as short as before | KD3, KD14 and AS3 |

RR6's script showed its bug at `c03b216c`, and not in one run at `93e048dd`. Nothing was aimed at it, so it stays listed.

## Changed tests

| Test | A second reading |
|---|---|
| The store's unreadable block, the frozen enclave, `leaks::` | As strict, or stricter |
| `slots::f9_…` | As strict. A node may repeat a saved upload's receipt, so the demand for no receipt is now made of a new upload |
| The seeds of `a_sealer_with_many_batches_…` | As strict. They are chosen for a property, which the test asserts |
| A rise in an `unverified` release | Reversed on purpose: it now alerts |
| `arithmetic_beside_a_percentile_…` (new) | Its bound on the width says almost nothing. It does demand that the interval holds |
| `administering::settings` | Slightly looser: it reads the configuration, and not the ledger's route |
| `sdk-days.test.js` (new) | It accepts `retry` from a task whose own request failed |

Several new tests were never seen to fail without their fix: those of CA2, CA3, CA5, CA9, CA12, OA7, FE1, FE2, FE4 to FE6, FB2, FC1 to FC5, FG4, DS8, IS2, IS3, LA1, LA3, FA6 and the second log.
Most of those have a script that showed the bug and now passes. The ledger's scrub of blobs has no test.

## Leads that nobody ran

- Many jobs whose drafts each end the enclave are each their own suspect, so enclaves may end every ten seconds for long.
- A month of kept releases slows each hour's publishing, through `Store::list_files`. With 144,000 made-up files, receipts waited 0.7 s.
- Spare copies to a node that was passed over may drain a quiet front's budget, and slow its next failover.
- With over seven counts, `COUNT(*) / uploads` read 3.4 for 20.9, since `compares_counts` ignores `uploads`. `a - b` can miss its interval beyond the caps.
- A name that goes from one question to another and back has three sums in a week. Widening a rollout seems to copy a guard that has `uneven_bounds`.
- `machine admit` ignores expiry, `group rebuild` ignores moves, and `tally run` does not refuse a second log.
- A tab that is frozen inside a write may block the others. A browser with full storage probably cannot resend a pending upload.
- Late retries for a slot of over 4.2 million, and a power cut late in a peak hour.

## The next question for many machines

With the bounds on overload in place, where does a check-in's time go at 30,000 a second in three regions, with a connection for each phone, tokens, and no fault? One machine cannot answer that,
since the tail comes from distance and from hosts that stall apart. `tools/many-machines` has the trial, `region`, and the metrics time each hop.
