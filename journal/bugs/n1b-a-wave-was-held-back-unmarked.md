# N1b: in a wave, phones held back a third of a job's answers, and nothing warned of it

**How it showed.** A job with a `WHERE`, which gave only `epsilon`, had 31% of its answers held back on the sixth day of a wave. The table said only that this was not measured, and exports said nothing.

**Cause.** The default noise was the least at which a guessed fleet holds little back. A real fleet in a wave runs out of budget. The share cannot be measured from such a job's releases: a phone that holds back sends
the same empty section as one whose rows all failed the filter. A phone could say so only by spending the budget that it has run out of.

**Fix.** A job that gives no `noise` now gets enough for the worst case, so its budget cannot run out. The old default must be asked for, as `noise = 'typical'`. Any job with less noise than the worst case needs has the caveat `may_hold_back`
on every release: in the API, in exports, on the page for Prometheus, under the command line's table and in the console. The caveat follows from the job alone, so a lying front cannot hide it from the command line. It does not say how much was held back.
Phones compute what they did before.

**Tests.** `a_wave_makes_phones_hold_back_only_from_a_job_that_asked_for_less_noise_and_is_marked` runs the first case, a `ROLLUP` and a job with several cohorts through the real meter. With the old default it fails, with 31% held back. `a_job_is_marked_unless_its_budget_pays_for_every_bound_on_every_day`
checks the caveat against the meter, for several lengths of job and release. `phones_that_have_spent_a_job_s_budget_are_left_out_and_the_results_warn_of_it` looks for it in a real cluster.

**Cost.** A job on events that gives no `noise` has more of it, over 2.5 times as much for a job like `warnings-by-region`, and so a higher threshold. With that, `waves-by-category` would release 14% of its warnings. It now asks for typical noise, and carries the caveat.
So do the three example jobs with rates or percentiles of events, two of the demo's jobs, and the console's first example. In return, new installations answer a job with the default noise.

Phones can also hold back from a job for what other jobs spent. That is [N1c](n1c-other-jobs-used-up-the-limit.md).

## The attempt to break it

An independent review ran the README's examples, and the plan and the trial in `docs/jobs.md`. Their printed figures still hold, apart from the noise. Ten example jobs now have the default noise, about 2.5 to 12 times what they had.
By their plans, eight still release at least 96% of their warnings. `hijacked-contacts` falls from 88% to 73%, and `reports-by-region` from 91% to 76%. The simulated months of `tools/bars` were not run again, and `docs/jobs.md` says that their figures are from before.
By reading, the demo's jobs on events, and the one job that `outside/` writes in SQL, have the noise that they had. `workloads/` and `promises/` have no SQL. The tests that now ask for typical noise demand what they did before.
