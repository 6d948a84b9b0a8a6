# N4c: a successor with a later start left a gap

**How it showed.** A job renewed itself every day, and its next version was created under the same name, to start a month later. That was accepted. The first job then ended with its term, and nothing was collected for four weeks.
No list or export had a line for those days. Found by an independent tester of the clients.

**Cause.** Only the last job of a name is renewed, however late it starts.

**Fix.** A front refuses a job that starts after the last term of a renewing job of its name has ended, with 409 `name_taken`. To renew until the successor starts would work only if that start fell between two terms.

**Test.** `a_successor_cannot_leave_a_gap_after_a_job_that_renews`, in `commands`, failed without the fix.

**Cost.** A successor can be created only during the term before it. To schedule it earlier, first replace the renewing job with one that does not renew and lasts until then.

## The attempt to break it

An independent tester brought the gap back by retiring a job between the two. That is [N4g](n4g-retiring-a-middle-job-left-a-gap.md).

An independent tester's successors that began a day or four weeks late were refused. But retiring the middle one of three jobs left a gap, which is [N4g](n4g-retiring-a-middle-job-left-a-gap.md).
