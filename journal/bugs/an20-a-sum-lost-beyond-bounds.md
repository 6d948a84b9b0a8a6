# AN20: a sum lost the `beyond_bounds` of its rows

**Found** by an independent test of `0a02a54c`. One row said "at least 18,725", with an upper end of 105,769. A sum with that row in it read 38,583 ± 32,039 for a true 175,600, unmarked.

**Cause.** A sum is estimated afresh, and the other rows' noise hid the count of cut uploads.

**Fix.** If the sum's own count does not show them, it takes those that its rows showed.

**Test.** `a_sum_is_beyond_bounds_if_one_of_its_parts_is`. **Cost:** a sum also inherits a row's false mark, which one row in 30,000 has.
