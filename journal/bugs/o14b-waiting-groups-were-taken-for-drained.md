# O14b: groups that waited for their first day were taken for drained

**How it showed.** After an ordinary upgrade, `tally_offer_whole` was 0 again, and the test of [O14](o14-an-upgrade-paged-for-two-days.md) failed.

**Cause.** Two fixes met. O14's left the waiting groups out of the list that it checked, and O4's takes an empty list to mean that every group is drained.

**Fix.** The check is given every undrained group, and is told separately which of them need not be on offer yet.

**Tests.** `a_build_that_is_retired_after_an_ordinary_upgrade_is_offered_no_more` in `commands`.

**Cost.** None.

## The attempt to break it

A second review attacked it by reading, and ran nothing. A group is excused only while its key is acceptable, today's groups were settled without it, and a witnessed offer is current. So an empty or missing offer is still reported. It found no fault.
