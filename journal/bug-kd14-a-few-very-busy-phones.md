# KD14: a few very busy phones fall outside the interval, unmarked

**Open.** An independent reading of the documents of `0a02a54c` listed it. A hundred phones with 100 warnings each leave a count 7,600 short, and on a fleet with a power law only 89% of large cohorts' intervals hold.

**Cause.** What is over the wide cap is never sent. Only the number of such uploads is, and at epsilon 1 its noise is about 130. Privacy is meant to hide so few phones, and nothing bounds what they saw.

**Tried.** The upper end also allowed for a tail whose loss falls in inverse proportion to the cap, from what lies between the two caps, and up to what the count of cut uploads allows. The power law's large cohorts went from 88.7% to 91.9%, which is still short,
and the half-width in the fleet with spam groups from 6.5% to 8.5%. It was not kept. It could do nothing for the hundred phones.

**Test.** `known_issue_kd14_…`, which is expected to fail.
