# CA9: a job that had been amended away was "logged already"

An independent test of `7b0cf15e` found it.

**How it showed.** A job was amended before its start, and the amendment was retired. Creating the first file again succeeded, and nothing ever ran.

**The cause.** The file compiles to the logged entry, and a front refused that only if it was retired.

**The fix.** The plan and both ways of creating it refuse it as they do a retired job, and say to give it another start or name. Finding a logged job now reads its neighbours once more.

**The test** is `deciding::a_job_whose_amendment_was_retired_is_not_said_to_be_created_again`.
