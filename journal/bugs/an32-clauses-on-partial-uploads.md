# AN32, CN31: the compiler and the caveat disagreed on which jobs need all uploads

**Found** by an independent test of [the fix of AN3](an3-uploads-lacked-quiet-phones.md). A logged `HAVING uploads > 2000` dropped true rows with no caveat. And a job that merely selected `uploads` was refused, for a rate that it did not have.

**Cause.** Each had its own rule.

**Fix.** They share one. Where a phone chooses among cohorts, only arithmetic counts, and the refusal names it. The logged job stays wrong until it is replaced, and its SQL now compiles to another job, so creating it again under its name is refused.

**Tests.** `a_logged_clause_on_such_uploads_is_marked_too` and `uploads_may_be_selected_…`. **Cost:** none.
