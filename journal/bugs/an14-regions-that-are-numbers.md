# AN14: regions that were numbers had the whole fleet's phone-days

**Found** by an independent test of `0a02a54c`. With `region` from 1 to 99, three equal regions each read 337 for each 1,000 phone-days, for a true 1,000.

**Cause.** `coverage` grouped only by a short list of names, and a region's row otherwise took the fleet's base.

**Fix.** It groups by a range of up to 2,047 numbers too. A deployment's present term is followed by such a one when the next job is created. Where it has no regions, a region's row has no rate.

**Test.** `a_region_that_is_a_number_has_its_own_phone_days`. **Cost:** those fleets' coverage has √2 times the noise, as others' has.
