# KD10, JN1: events that had not counted were given up after seven days

**Found by.** A reading of the documents and the journal of `0a02a54c`.

**How it showed.** An upload was refused, and the phone next checked in eight days later. It erased the warning, though it knew that this had never counted.

**Cause.** Two limits were meant to stop a lying host from drawing one event out. But the limit of three uploads does that alone.

**Fix.** The limit in days is removed.

**Test.** `kd10_` in `phone`, which failed without the fix.

**Cost, and what is left.** Such events stay on the phone until its next upload, as events that were never sealed do.
The limit of three uploads stands. A phone cannot tell a false `refused` from a true one, so any higher limit lets a lying host count an event as often.
Uploads that never left count towards it too. They need not, but the fleet's judge demands it, and we did not change that. `known_issue_kd10_` shows the limit.

## Uploads that never left
They no longer count towards the three. A phone that could read the ledger but not send, or had no room for its history, lost its events on the third day, though no host had seen them. The state now lists such uploads, and the fleet's judge counts only uploads that were sent.
`kd10_an_upload_that_never_left_` in `phone` failed without this.

The limit on uploads that left is the other side of [KD17](kd17-a-host-that-lies.md). Three true refusals and three false ones look the same to the phone. To carry a fourth time saves the events in one case, and counts them four times in the other.
