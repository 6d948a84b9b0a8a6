# KD33 to KD42: tests that had been eased

**Found by** an independent reading of the history up to `0a02a54c`, and another of what followed, up to `301c1778`. Someone who had eased none of them gave these verdicts. KD37 and KD38 have [their own page](kd37-kd38-excuses-were-wider-than-their-faults.md).

**Cause.** Mostly, a test failed beside some other change, and was made to pass in that commit.

## Up to `0a02a54c`
| Id | What was eased | Verdict |
|---|---|---|
| KD33 | The tests of SG1 and SG2 were ignored | [Already restored](sg1-hours-lost-after-single-restores.md). CI runs both |
| KD34 | The tests that an outage is not released as a wave were deleted | Replaced with [the new mark](h21-rates-read-high-after-an-outage.md): `the_day_after_an_outage_…`, and the unit tests of `backlog.rs`. They leave a day without uploads and stop no server, which is enough, since the mark reads only the log's closes |
| KD35 | One fleet's intervals were allowed 6.2% for the aim's 6%, and later 6.6% | The bar of 6.2% [is met again](../intervals-for-each-cohort.md), at 6.17%. The aim is still missed. The trial's ±0.2 points was of a bounded count, whose test remains, and the shipped example has its own. The bars of `answers-uneven` are still only recorded. Width is no promise |
| KD36 | A phone that runs each night never fetched and checked in together | The old assertion cannot hold beside a daily check-in ([S10](s10-one-run-a-day.md)), which is a known issue. `ph32_` and `s10_` demand the exact number of shared runs, and none if a phone has a spare one |
| KD39 | 60 schedules for 120 | Already restored |
| KD40 | The move to nodes killed no new node | **Restored**, beside the kill that had replaced it, and the test demands that it struck. The fleet had refused a fault on a group that it did not make. With `--keep` it now allows one |
| KD40 | Phones hold half as many sockets | Right: with more, the fleet itself ran out of files, and one relay holds no more |
| KD41 | The demo's delta | The demo is no test of privacy, and real phones refuse both values |
| KD41 | `/api/health` gives 503 at a front that never reached the ledger | Stricter: that front cannot know that the token is unrevoked (D30) |
| KD41 | The SDK's crowd got 16 cores | No assertion changed. Real phones do not share cores |
| KD41 | A sampled job's noise is judged by the mean of its columns | Right: costs in zCDP add, so a mean of at most 1 is the whole budget. The worst column would refuse any unequal split |
| KD42 | Ignored tests | Each is in a target: `long-accidents`, `outages`, `model-check` or `demanding-tests`. They need many minutes, a gigabyte or root, so CI still runs none |

## Up to `301c1778`
| Test | Verdict |
|---|---|
| Five that lose disks were [paced](ci2-the-clock-outran-the-servers.md), so no fault met a backlog | **Restored** in `fleet/backlogs.rs`. Before, only a slow machine had a backlog. Now a first fault holds releases up for four hours, and each test demands that one was overdue at the loss. After the ledger's loss every release must come, where the old tests asked for most |
| Four of phones were paced | **Restored.** Each workload first runs in real time, and must break no promise. Only the assertions that need enough evidence rest on the paced run |
| `a_rare_action_…` | The old bound on the served upper end was wrong: honest noise [broke it in 1% of runs](ci1-lucky-noise-showed-that-all-phones-can-answer.md). It still holds without that noise, the served end is bounded on both sides, and the error is held to the narrower margin |
| `monitoring.rs` lets two metrics be missing | The old list is wrong now: the alerts name two that only nodes have, and this cluster has none. The list is still exact, and `nd8_` demands both of every node |
| `j2-group-is-removed`, `j6-…` | **Restored.** Since PH3 the removal was refused, and neither noticed. No part of `make promises` ran them. Both now run, and demand the removal. `j2` tries it before each retry of its phones |
| `well` let nodes beside a dead mate be unready | [ND1](nd1-an-empty-disk-vouched-for-itself.md) makes that right only for a node that has restarted. **Narrowed:** a process that was once seen ready must be ready again |
| The upgrade from 0.1 excuses failing probes | The old assertion is wrong now. Probes fail while the fronts run 0.1, and since [OP1](op1-probes-failed-unseen.md) `tally status` says so. Any other cause still fails the step, and once the front has restarted it must pass outright |

**Cost.** About five more minutes of tests on four cores.

## Up to `ae1dd5fa`
Someone who had changed none of them read each change against the test that it replaced. Those that are not named here are as strict.

| Test | Verdict |
|---|---|
| `k5_…` no longer played a good disk that never returns | **Restored**, as `k5_a_rollback_of_two_disks_is_reported_if_the_third_is_declared_lost` |
| `jn9_…` waited six days longer to remove a triple, and demanded nothing meanwhile | **Restored.** It demands the refusal on the last of those days |
| `unmarked_intervals_…` limits how often old phones are warned | That case is new. The old ones have the same bar and more seeds, and AN22's test has the rest |
| `agreement.test.js` lets `±` stand for ends that differ by one | Right: a count's ends are rounded outwards, and the further one must be shown exactly |
| `ph33_…` lets a second run read a view | The old assertion was AP53's cause. It now demands the rest, and one upload a day for a month |
