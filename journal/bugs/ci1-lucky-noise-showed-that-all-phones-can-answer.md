# CI1, FL2: lucky noise showed that all phones can answer

**Found** by CI, and by independent repeats of `0a02a54c`. `a_rare_action_is_counted_in_full_…` failed 6 times in 44, with "so few phones cannot show that 99% can answer".

**Cause.** The test was right. With 3,000 phones the share that can answer has a standard deviation of 4.6 points. Each end of its interval was cut to 100% by itself, so a reading of 109% ± 9 became "100% to 100%".
Any reading over 107% took the marks off, which is 6.3% of releases. The share of apps that have the schema was alike.

**Fix.** A reading beyond all phones is taken for a reading of all, with its whole margin. So a fleet of under 13,600 phones is always marked. The rule itself is unchanged, and so is its chance of marking a healthy day:
0.6% with 35,000 phones, 0.06% with 45,000, and under one in a million from 67,000 on. The mark then says that 99% is not known, which is true.

**Not chosen.** Marking only a shortfall that is sure would spare small fleets, but would call a count whole that may lack a fifth of its phones.

**Test.** `no_noise_lets_a_small_fleet_show_that_nearly_all_its_phones_can_answer`.

## The other chances in those tests
| Assertion | Fails by chance |
|---|---|
| A rare action's error is within three margins | Never in five million simulated runs, whose worst was 86% of the bound, and 78% in the second term's test. It is six standard deviations |
| Its upper margin is under a third of the truth | 1% of runs, all through noise in `cut`, which raises the upper end by design. Even 45,000 phones would only just reach one in a million. So the same bound is put on the same release with that column at its true 0. The worst of five million is then 72% of it. The served end may pass that one only by what its `cut` accounts for |
| Over 70% can answer | 6.5 standard deviations: 5e-11 |
| The console shows the demo's counts with no "at least" | One run in 340, since 1% of its 6,000 phones was 2.8 standard deviations. The demo's `coverage` has epsilon 24 in place of 8, which makes it 6.8 |
| A drawn day's count in `coverage.rs`, "four standard deviations" | The bound was at least 560. It is now 504 for the busy weekly phones, which cannot pass it, and 280 for the rest, under 1e-7 by Hoeffding's bound |

`coverage.rs` also assumed that yesterday's slots had closed when a phone tried again. It waits for that.
