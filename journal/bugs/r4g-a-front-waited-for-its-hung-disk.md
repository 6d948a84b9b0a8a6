# R4g: a front whose disk hung accepted a revoked token, and served no new release

**How it showed.** An independent tester of the core had a front's syncs hang. It accepted a token for 57 s after its revocation, and never served a release that the ledger had. `tally status` passed.
With syncs that failed instead, nothing of this happened.

**Cause.** The loop that reads the directory also wrote it to disk, and so stopped at the first change. A blob was returned only once its spare copy was written, and four hung writes left no turn for any read.
The status knew only of writes that had ended.

**Fix.** The directory is written by a task of its own. While any read or write has lasted ten seconds, the disk counts as failing: its callers go on without it, no more work is begun, and `tally status` says that it hangs.

**Test.** `a_front_whose_disk_hangs_goes_on_serving_and_revoking_and_the_status_names_it` in `commands`, which failed before the fix. The tester's two scripts hold with it.

**Cost.** The first blob after a disk hangs is ten seconds late. A front whose writes each take longer than that serves releases before it has a spare copy of them, as one with a failing disk always did.

## The attempt to break it

Another independent tester hung a front's disk. A revocation took 0.1 s, releases came, and `tally status` failed. The releases also outlived the loss of the ledger's disks, both during the hang and after it.
