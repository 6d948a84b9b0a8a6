# DC4, DC13: a widening or an amendment overtook a retirement

An independent test of `7b0cf15e` found both, by sending the two requests to two fronts, some milliseconds apart.

**How it showed.** `rollout back` and `rollout widen` both got 200. The new stage ran on half of all phones, and its guards were retired, so nothing could stop it. Likewise `job retire` succeeded, and an amendment ran and renewed.

**The cause.** A retirement named the ids that its front had read, whatever came meanwhile. A new job was refused only if another *job* had been logged since its check.

**The fix.** Every job, retirement and promotion from a front carries [the basis of its decision](../changes-name-their-state.md), and the front decides again if the ledger refuses it. Each entry of a widening is logged only while the rollout
has the stage and the state that it was planned from. The same now orders a rollback and a promotion, and the retirement of a roll that a new job has just come to need.
Fronts also end a stage one of whose rates has no live job, which clears up what this bug has left in a log. That page has the cost.

**A wrong turn.** The watcher first took every stage that was not retired. A stage that was amended and then rolled back is such a one, so it could have retired the rates of the next start before that had its stage. It now acts only on a stage that is live.

**The tests** are in `ops/cli/tests/commands/deciding.rs`: `the_ledger_refuses_a_write_that_was_decided_before_a_job_or_a_retirement`, and `a_rollback_or_a_retirement_holds_whenever_it_comes_in_another_fronts_change`, which failed in its first round without the fix.
