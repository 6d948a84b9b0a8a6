# N1: the measured share of answers held back was wrong in both directions

Found by the independent review of `998b8ca`.

**How it showed.** In a wave, a filtered job held back 31% of its answers, and was told 0.0% ± 4.5. After a wave, one that held back nothing was told 41.9% ± 2.1.

**Cause.** The estimate took a job's uploads for each warned phone to be constant. Under a filter, or with several cohorts for each phone, they follow the number of warnings.
Withheld cohorts move them too.

**Fix.** The share is called measured only for a job to which each warned phone adds exactly one upload, and whose first day shows nine in ten of them. The margin includes
the rest. Nor is it measured once fewer phones are warned and fewer cohorts appear. Every other job gets the plan's forecast, which says that it is not measured and can be far too low in a wave.

**Tests.** `a_share_held_back_that_is_called_measured_is_right_in_a_wave_and_after_one` and `cohorts_that_fall_below_the_threshold_are_not_taken_for_answers_held_back`.

**Cost.** Most of the example jobs, `warnings-by-region` among them, now have only the forecast. They get no warning of their own when a wave makes phones hold back.

## The attempt to break it

An independent review ran the filtered job's wave again. It holds back 31% of its answers, and is told only that this is not measured. That became [N1b](n1b-a-wave-was-held-back-unmarked.md): phones never say that they held back, and no other job counts those that pass its filter.
