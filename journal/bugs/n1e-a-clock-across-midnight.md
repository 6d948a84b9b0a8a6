# N1e: a clock on the other side of midnight made phones hold back, with no mark

**How it showed.** With the real meter. A daily job of epsilon 3.98, with noise for the worst case, was renewed. A phone at every bound, whose clock had been a day past the witnessed day, held back on the 29th day, and the release had no caveat.
A right clock is enough, if the phone checks in just after midnight with a view from just before.

**Cause.** For its limit on all jobs, the meter dates a charge by the later of its clock and witnessed time, and forgets it by the earlier ([H9](h9-a-stale-view-ages-charges-early.md)). So it can sum up to 32 witnessed days. `shared_limit` summed 28.

No job could pass its epsilon by this, and no phone its limit: the meter errs towards holding back, and `spending::most_charged` only decides the caveat.
Releases that begin in the middle of a day were suspected too. There `most_charged` was right in every case that was tried.

**Fix.** `can_pass_the_limit` sums as many days as the phone's limits on staleness and lead allow.

**Tests.** `a_job_is_marked_if_a_clock_on_the_other_side_of_midnight_can_make_phones_hold_back_from_it` failed without the fix. `no_meter_charges_more_than_the_most_wherever_releases_and_uploads_fall_in_the_day`, in `spending`,
holds `most_charged` against the real meter for six schedules, four starting hours and five habits of uploading.
In [N1d](n1d-the-dear-end-of-a-long-release.md)'s test, the three cases that demand no mark now have epsilon 3.6, since at 3.9 the new test shows that a phone can hold back. Those that demand a mark are unchanged.

**Cost.** Jobs that together reserve more than seven eighths of the limit have the caveat once they have run for about four weeks, though few phones are affected.

## The attempt to break it
The real meter lived 400 lives for each of five pairs of schedules and seven epsilons from 3.5 to 3.9, with its clock up to two days from witnessed time either way, and some days missed. It never held back on a day without a mark.
In each of the 35 cases there was a mark only if some life held back. So all three of N1d's cases do need a mark at 3.9, and none does at 3.6.
But that test no longer demanded that a phone with a right clock holds nothing back at 3.9. It now has those three cases at both epsilons.
