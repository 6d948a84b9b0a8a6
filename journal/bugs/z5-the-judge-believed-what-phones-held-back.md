# Z5: the judge believed a phone that said it had held back

**How it showed.** A history in which a phone said that its meter had held back an answer, which the budget could easily afford, broke no rule. A phone that wrongly withheld its counts would have passed.

**Cause.** The true totals leave out what a phone says it held back, and the rules about budgets look only for too much being sent.

**Fix.** The rule `held-back-only-if-needed` prices the phone's own rows as `docs/protocol.md` says, in real numbers and with none of the meter's code. Each section that was held back must have passed the job's budget, its pace or the phone's limit.
For the last it sums 32 days, since the history does not hold the phone's clock. It excuses no wiped meter, since a fleet's phones do not opt out.

The other two judges have no such hole, by reading. The one in `outside/` takes no phone's word, since it reads the records that its own phones sealed. The one in `promises/` does not read these claims at all.

**Tests.** In `a_phone_may_hold_back_only_what_it_cannot_afford`, in `checker`, the doctored history breaks this rule and no other. `the_judge_and_the_meter_agree_on_what_must_be_held_back`, in `phone`, runs the real meter into all three limits in 40 lives.
`meters_keep_a_job_within_its_budget_while_receipts_are_lost_and_servers_fail` passes with a real fleet, and now also demands that its history fails once the budget is doubled.

**Cost.** None to the system.

## The attempt to break it
The metered fleet test was run once more. So was a workload of eight days with three metered jobs, releases of 6, 24 and 48 hours, wrong clocks, lost requests and receipts, hostile uploads and three kills. The rule had 193 cases in it, and found no violation.

By reading, an honest run could fail only if a phone were charged for an upload that the history lacks, and a fleet's phone records each upload before anything can cut its visit short.
A fleet's phones have no limit on all jobs, so their clocks do not matter to the rule. The simulator has no metered job.
