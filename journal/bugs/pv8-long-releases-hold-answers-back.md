# PV8: with typical noise and long releases, busy phones held whole answers back

**Found** by an independent test of `0a02a54c`, with `noise = 'typical', days = 60, releases = '20d'`. Phones with 18 and 20 warnings a day sent nothing on day 39, and the job had no caveat.

**Cause.** A job of over 28 days has a pace, and the narrow counters were given all of it that the others leave on average. But a section makes each later one in its release dearer. So 28 days can also pay for sections before them, in the wide counters and in the narrow ones.

**Fix.** The narrow counters leave the others that excess, which is at most `m²/4` sections for a release of `m` days. And a narrow charge is remembered from the last day of its release. Every narrow section that costs anything in some 28 days is then within the narrow pace, so the others always fit.

| Option, reckoned | Why not |
|---|---|
| Only the first half | It misses what earlier narrow counts add to later days |
| Also set aside `m²/4` sections of narrow counts | With 28-day releases, it leaves a busy phone 2 days of narrow counts in 28 |
| No pace for the wide counters | The job could pass the share of a phone's limit that it was admitted with |

**Test.** `narrow_counts_never_take_the_pace_that_a_long_jobs_wide_counts_need` plays 1,800 lives.

**Cost.** In such a job, a phone that is busy every day sends its narrow counts on fewer days, about one in five. No stored format changed. Apps have the old rule until they are updated.

**The judge** of `tally check` kept the old rule for a while, and would have accused an honest phone in a job of over 28 days. No workload is that long. It now has both halves, with `pv8_narrow_counts_leave_the_others_their_pace_…`.
