# RC2, DL19: a release's rates changed their denominator

**Found** by an independent test of `0a02a54c`. After a group lost its disks, a day that had been released long before went from 1,021 for each 1,000 phone-days to "at least 2,422" for each 1,000 check-ins. A reading of the code showed the same
while a day's `coverage` was not out yet, or when one request for it failed.

**Cause.** Whenever the release of `coverage` was not at hand, counts were divided by check-ins. It was passed over if its group had ever reported those hours lost, though it was charged and stored.

**Fix.** A charged release is used if it can be had. While one is still to come, the result has the caveat `coverage_pending` and no rates. Check-ins are used only if the phone-days will never be known. The command fails on a passing error, as a front does, and a front fails if it cannot read the schema.
Holding the release back until its coverage is out would give one answer always, but would let one job stall the others.

**Tests.** `lacks::a_sum_lacks_the_hours_of_a_lost_release_and_earlier_releases_stay_as_they_were`, and the end of `coverage::rates_and_days_…`. **Cost:** rates can come a few seconds after their counts.
