# KD6: phones sealed for an hour that the ledger had closed as lost

**Found by.** A trial of the manual's steps for a restore.

**How it showed.** After every server was restored, phones were told `closed` for up to 64 minutes, and gave up their events.

**Cause.** The view had the proof, but the phone used it only for an upload that was pending already.

**Fix.** It seals nothing for such a slot, and tries again later.

**Test.** `kd6_` in `phone`.

**Cost, and what is left.** A phone that seals before the close is logged is not helped.

## The status
`tally status` passed meanwhile. Now the ledger reports a problem while a key on offer has lost the present slot, on either core. So after such a loss the status fails for up to 70 minutes, with nothing to be done.
The test is `losses::rc11_kd6_*` in `nodes`.
