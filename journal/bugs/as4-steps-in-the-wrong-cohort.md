# AS4: distinct phones were in the cohort that they had at their upload

**Found by.** An independent test of `7b0cf15e`, with the Python SDK on a cluster.

**How it showed.** Model 3 warned on 3,001 phones, which then got model 4. `COUNT(DISTINCT phone) … WHERE model_version = 3 GROUP BY model_version` had one row, for model 4. The trial disagreed with the cluster.

**Cause.** A step's row took the phone's present columns, though its event has its own copy of them.

**Fix.** All the steps of a release take the columns of the row that took the first. The phone keeps the ones that the job reads, until the release ends, in format 6 of its state. The trial and the second phone do the same.

**Wrong guess.** Giving each step its own row's columns needs no state. But an upload names one cohort, so it would lose a step, and a funnel would divide one model's second steps by another's first.

**Cost.** At most 137 bytes of the state's padding for each funnel under way. Columns of over 128 bytes are not kept, and a later upload then goes by its own first row.

**Test.** In `phone`, `steps::a_phone_is_in_the_cohort_that_it_had_when_it_took_its_first_step`.

**What is left.** Earlier SDKs do as before, and no release can tell them apart. A new edition would have had every phone in the field skip these jobs.
