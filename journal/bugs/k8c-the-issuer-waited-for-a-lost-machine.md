# K8c: the issuer waited for a machine that had been declared lost

The fix of [K8f](k8f-the-issuer-waits-for-a-dropped-replica.md) has since replaced the mechanism that is described here.

**How it showed.** Three servers lost power, and one never returned. After `tally machine lost`, the ledger and the group went on, but the issuer stayed `starting` and gave no token.

**Cause.** Since the fix of [K8b](k8b-an-empty-copy-made-a-majority.md), an issuer that restarts with the ledger waits for every replica's copy of its register. It never learnt of a declaration of loss.

**Fix.** Each replica lists the machines that it knows to be lost beside its copy. The issuer does without a machine that all who answer list, provided that those are a majority.
A lost machine counts as a bad disk, so with a minority of bad disks every answered line is still on one of the others.

**Test.** `operating::machines_run_from_their_own_folders_and_carry_on_when_one_is_declared_lost` in `commands`, which is unchanged and failed without the fix.

**Cost.** `GET /v1/registers` has one more field. A replica forgets a declaration when it restarts, so the command must be given again if the issuer then restarts with it.

## The attempt to break it

By reading only. No second token was found while bad and lost disks together are a minority. A restart or a readmission withdraws a declaration.
