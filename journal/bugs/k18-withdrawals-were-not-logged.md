# K18: a loss of the ledger's disks undid drains, retirements and revocations

Found by the independent review of `998b8ca`.

**How it showed.** With every ledger disk lost and no front left that knew the directory, a drained group and a retired build were offered again, and a revoked
token was accepted.

**Cause.** They were only in the directory, which is beside the log and which only fronts give back.

**Fix.** Each is also a `withdrawal` entry, and the change is acknowledged only once that is witnessed. A ledger that takes its log back finds them there. After
a cold start it gives out no directory until it has checked its log, and fronts give back their copies when it says so.

**Tests.** `f10_no_drain_retirement_or_revocation_is_undone_by_the_loss_of_every_disk` and
`a_drain_that_was_applied_at_once_outlives_the_loss_of_all_that_is_not_logged`, in `ledger`.

**Cost.** A new kind of entry, which makes public the hashes of revoked tokens. While the witnesses are down these changes take effect, but their commands fail
and must be given again. A ledger that starts while the witnesses are down gives out no directory, so fronts refuse engineers' tokens as if it were down.

## The attempt to break it

By reading: no role but the operator can append a withdrawal, a front can cause one only for a logged job, and a snapshot replays them. Nothing was found.
