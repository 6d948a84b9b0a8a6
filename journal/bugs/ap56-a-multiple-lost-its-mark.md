# AP56: a multiple of a lower bound lost its "at least"

**Found** by an independent test of `63cddcec`. Beside a count of "at least 5,964", `COUNT(*) * IF(platform = 'ios', 20, 5)` read 119,280 for a true 240,000, unmarked. So did `COUNT(*) / (24 * 60)`.

**Cause.** Only a literal was known to be a weight that is not negative.

**Fix.** Any term with no released number is a weight, and its sign is worked out for each row. That is done in one place, and every format reads the result.

**Test.** `a_multiple_of_a_lower_bound_is_one_unless_its_weight_may_be_negative`. **Cost:** exports of such numbers gain a column `…_at_least`.

**AP71.** An independent test of `ae1dd5fa` found the mark gone in a sum over the weight's own column, which has no label to work the weight out from. Such a weight now counts as not negative if none of its branches is. The same test checks each case's sum.
