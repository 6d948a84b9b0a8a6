# DC2: amending a job dropped the alert of its last release

Found by an independent test of `7b0cf15e`.

**How it showed.** A job with a limit was amended on the day of an outbreak. Its last release read 80.8% against a limit of 20%, and neither `tally alerts`, the API nor the webhook said so.

**The cause.** Only the name's present job was watched, with the releases of jobs that ask the same. The amendment becomes the present job at midnight, an hour before the old job's last release. The same code held a new limit against releases from before it was set.

**The fix.** A `Watcher` now has every recent job of the name. A condition is a watch together with the question that it is on, and a release is held to the conditions of its own job. Releases of other jobs that ask the same still make a baseline. An alert is over once the name has gone on without its condition. The front and the reader both ask `Watcher::wants` which releases to read, where each had a rule of its own.

**The cost.** A front reads the last three weeks' releases of a name's earlier questions too.

**The test.** `a_release_is_held_to_the_conditions_of_its_own_job_whatever_amends_that`, in `lib/results/src/alerts/tests/limits.rs`. It failed without the fix.
