# O7u: a revocation whose entry was lost was never logged again

**How it showed.** The check of the promises found it, in `powers-1`, played by an independent tester. A grant was taken out, and the ledger's disks were rolled back 0.2 s later. Four rounds on, the ledger and both fronts lost their disks, and the token worked again.

**Cause.** The revocation's entry was lost before it was witnessed. A front gave the revocation back with its copy of the directory, but nothing logged it again. The last round lost every copy.

**Fix.** Once its log is known to be whole, the ledger's leader appends each withdrawal that the directory has and the log lacks. That covers drains and retirements too.

**Test.** `a_revocation_that_only_a_fronts_copy_kept_is_logged_again` in `commands`, which failed before the fix.

**Cost.** A withdrawal is usually proposed twice, and logged once. One that no witness and no front has heard of is still lost with all the ledger's disks.

## The attempt to break it

Another independent tester played seven stories without the race, with witnesses down, old or empty disks, late fronts, and crashes during the recovery. The token stayed revoked in all. Three of them were also played before the fix, and each took the token. Lost drains and retirements were not played.
