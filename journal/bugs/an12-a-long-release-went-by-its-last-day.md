# AN12: a release of several days went by its last day

**Found** by an independent test of `0a02a54c`. Two thirds of the phones skipped a job on the first of two days. The release read 61,638 for 90,000, with "100.0% of phones can answer".

**Cause.** The shares of phones that can answer, and that have the schema, came from the last release of `coverage` alone.

**Fix.** Each is the least over all the days that the release touches, as in a sum. It is unknown if some day has no recent measurement.

**Test.** `lacks::a_release_of_two_days_lacks_…`. **Cost:** in a fleet of under 67,000 phones, each day adds its chance that noise marks the release: 1.7% over 28 days with 45,000.
