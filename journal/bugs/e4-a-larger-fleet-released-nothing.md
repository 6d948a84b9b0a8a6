# E4, K16: a slightly larger fleet made an admitted job release nothing

Found by the independent review of `998b8ca`.

**How it showed.** Admission demands room for exactly 40 million uploads a day. A job on domains could be admitted with room for 40.8 million, and past that
its release had no rows, was charged, and had its cells erased. A job near the limit on disk had the same cliff, at under twice the fleet.

**Cause.** The enclave must know before it sorts that the rows will fit, and gave up when the worst case did not.

**Fix.** The enclave raises that release's gate until the worst case fits, and its threshold by as much. Both follow from the number of uploads, which is public.
The amount is in the quoted terms as `raised_by`, and reports and plans show the raised threshold. The limit on disk now holds only for jobs that admission refuses.

**Tests.** `a_release_with_more_uploads_than_it_has_room_for_withholds_only_its_smallest_cohorts` in `aggregator-host` runs a real enclave at twice a job's room. It replaces
the test that expected the empty release. `the_release_of_a_job_that_was_only_just_admitted_fits_however_the_fleet_grows` in `protocol` checks the sizes at 2, 3 and 100 times
the planned fleet; 80 million uploads were not really sorted. The planted bug is `overfull-release-given-up`.

**Cost.** A release's quoted terms have one more field. With twice the fleet, a job that was only just admitted has about twice the gate.

## The attempt to break it

By reading, privacy holds. The raise follows from the chunks' lengths, which empty sections do not change, and the gate keeps its distance from the threshold. P8 holds for the same reason; `make oblivious` was not run for this.
But the test's job had its threshold at its gate, so it could not show that the threshold rises. `a_gate_that_is_raised_for_room_keeps_its_distance_from_the_threshold` in `aggregator` now does, and fails if only the gate rises.
