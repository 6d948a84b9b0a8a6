# DC16: with 150 million phones, no job by domain could be created

An independent test of `7b0cf15e` found it.

**How it showed.** Any such job was refused, for the rows of "the job which would measure its coverage".

**The cause.** The roll of phones that name domains has an opaque dimension, so the limit on rows took it to have one for every k phones. Phones give it one value, or their region.

**The fix.** A roll is not held to that limit. It is told by its whole question, so no other job passes for one.

**The cost.** An aggregator cannot tell a roll, and raises its threshold as for any opaque job. So in such a fleet a region needs some hundreds of phones to be in it.

**The test** is `a_large_fleet_has_room_for_a_job_by_domain_and_its_roll`, in the front's `terms_tests.rs`.
