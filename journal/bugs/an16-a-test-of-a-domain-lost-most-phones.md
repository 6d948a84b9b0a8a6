# AN16: one test of a domain lost most phones, unmarked

**Found** by an independent test of `0a02a54c`. Beside `COUNTIF(link_domain = 'example.com')`, a plain `COUNT(*)` read 10,096 for 45,002, while "99.9% can answer".

**Cause.** A phone that names no domains skips any job that reads one. Nothing that makes a result knew that.

**Fix.** Such a job has the caveat `domains_off`. Its counts, and its counts for each 1,000, are lower bounds, and `can_answer` is unknown. The schema shows which columns hold domains, so jobs that are logged get the caveat too, as they would not from a note by the compiler.
The right number is not in the release, so the loss itself remains.

**Test.** `lacks::a_job_that_tests_a_domain_…`. **Cost:** the command fetches the schema for more jobs.
