# PH72: with no home, the vault moved with the app's data

**Found** by an independent test of the fix of [K4c's moved folder](k4c-a-snapshot-gives-a-second-budget.md). On a computer whose home could not be written, the app's data folder was moved aside, used afresh, and moved back. Both installations answered one job on one day.

**Cause.** The vault was beside Tally's folder, and so inside the folder that was moved.

**What we had got wrong.** We wrote that any place can be moved too. But to move a folder takes the right to write in the one above it.

**Fix.** The vault is in the highest folder above Tally's that the same user owns, on the same disk, and below any that others can write. The user cannot move that folder, unless it lies in a shared one such as `/tmp`. A vault that exists stays where it is.

**Test.** `ph72_` in `sdk`, which was an expected failure.

**Cost, and what is left.** An app that runs as root with no home may put `.tally-vaults` at the top of its disk. Whoever moves that highest folder, or the vault itself, takes back all that the phone can write, which is K4c's snapshot.

## What an independent test of this found (PH83, PH84)
We first asked only whether the user could write there, which root always can. An app that ran as root put its vault in another user's folder, and that user read it. `ph83_` in `sdk` failed before we asked for the owner.

We also made a vault in the highest place without looking for one lower down, so a reinstall missed the one that an earlier build had made. `ph84_` failed before we looked.
