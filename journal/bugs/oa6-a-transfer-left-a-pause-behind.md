# OA6: after a transfer, a job's new team could not end its pause

An independent test of `7b0cf15e` found it.

**How it showed.** One team's incident paused its own job, and a publisher gave that job to another team. It was never offered, and the new team could not retire the incident.

**The cause.** The right to pause is checked when the pausing job is logged, and a pause goes by name.

**The fix.** A name is not given to another team while a job that is not that team's pauses it. The refusal names that job. Ending the pause instead would have left the incident without the room that it was admitted with.

**The cost.** Admission looks once more at the jobs that pause others.

**The test** is `a_job_is_not_given_to_a_team_that_could_not_end_its_pause`, in the front's `terms_tests.rs`.
