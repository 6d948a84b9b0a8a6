# FL13: an outage left less than an hour to retry in

Found by a run of CI at `ae1dd5fa`, which it failed.

**How it showed.** `outages::f14_check_ins_begun_in_a_six_hour_outage_across_midnight_are_saved_and_counted` saved 702 of 709 check-ins. The others were told `refused`, and their events went to a later upload.
Two runs of the same workload by hand gave 22 such phones, and none. In the first, the slots closed 3.4 s after the first receipt, which is 51 minutes of that clock. Its phones wait up to 3.4 s.

**The cause.** The manual promises an hour to retry in after any outage. A slot closed after 55 answered probes, so that five may fail in a healthy hour without delaying a release. But the same allowance applied after an outage, when nothing
else makes up the hour. The first answer may also be to a probe that had hung, with the second close behind it. So 55 answers span as little as 53 minutes. Under a clock whose hour takes 4 s, rounding made that 45.
The test had passed on the delays between the last answer and the close.

**Wrong guesses.** A token that was spent twice, since that also gives `refused`. Then that only the rounding was at fault: mended alone, it leaves two minutes, or 133 ms of that test, and the manual's sentence untrue.

**A first fix** let 55 answers do for any slot that had answers of its own. That is the very slot in which an outage begins, whose phones need the hour too.

**The fix.** 55 answers do only if all of them came in the next slot. Otherwise it takes 62, which span a whole hour. An outage that ends within five minutes of a slot's end still leaves only the rest of that hour.

**Cost.** After an outage, or an hour in which over five probes failed, releases come up to seven minutes later. With one sick front of two they come 62 minutes late, where it was 48.

**Test.** `an_outage_leaves_a_whole_hour_to_retry_in_however_fast_the_clock_runs`, in `probe`, failed without the fix. The fleet's test is unchanged. Five unit tests of `probe` now expect the later closes.
