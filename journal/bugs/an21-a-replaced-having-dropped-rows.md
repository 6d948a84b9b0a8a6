# AN21: a replaced job's `HAVING` dropped its successor's rows

**Found** by an independent test of `0a02a54c`. A name's sum and export by `event_date` lacked rows of days that only a job with no `HAVING` had counted. Each exported row also had the whole export's period, check-ins and job.

**Cause.** A sum applied its first job's clauses, and such an export was one sum.

**Fix.** A sum over jobs whose clauses differ leaves no row out. Refusing it would cut the days at the change off from their later instalments. Each exported day has its own period and caveats, and the job and check-ins of its first instalment.

**Test.** `a_replaced_jobs_having_drops_no_rows_…`. **Cost:** such a sum has rows that the earlier job's own would leave out. Each exported day is added up twice.
