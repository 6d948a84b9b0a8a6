# A close belongs to a key, and carries a random mark

**Problem.** A group that was rolled back or wiped must say which slots are lost, never release them short, and
carry on. The design had a `close` name a group, a slot and a Raft position.

**What did not work on paper.**
- *Positions.* A group restored from a backup cold-starts into the same generation number as the history that it
  replaces, and can close the same slot again with fewer uploads while the ledger is unreachable. Its position is
  then not behind the ledger's, and may even be equal.
- *Closes by group.* A group that has lost every disk has lost today's key and tomorrow's. Offers already name
  both, so every release for two days would wait for a partial that nobody can give, or be lost.

**Choice.** A close names a key and its slots, and says one of three things.
- `frozen`, with 32 random bytes drawn by the command that froze the slots. A group that finds a mark in the
  ledger which it does not hold has been rolled back, whatever its position. It gives a partial only for slots
  whose marks match.
- `lost`, which overrides any other.
- `unused`, for the slots of a lost key that had not begun. No phone can hold a receipt for those, so releases
  leave that key out, and the group carries on from the next slot with a new one.

Telling `lost` from `unused` needs a witnessed time that is newer than the loss. The leader therefore waits for
two unbroken seconds of contact with the ledger, the same wait that precedes every close.

## A rollback with no close in between

The ledger shows only a rollback past a `close`. When the fleet put all three disks back 4 s inside one slot, 1,242
acknowledged uploads were missing from releases that passed for whole. No disk can show this, but the fronts that
passed on the receipts are still running.

**Choice.** The answer to a batch carries a *bookmark*: a random number that names the generation, and how many
batches it has committed. Each front keeps the furthest in memory, and shows it to every replica four times a second.
A group remembers where each earlier generation ended. Shown a bookmark beyond that, or from a generation that it
never knew, it goes in doubt, once for that generation, and reports its unlogged slots lost. The first reminder comes
well inside the two seconds that precede a close. There is no work for each upload, and no Raft command unless a
bookmark is news.

**Not chosen.**
- *Raft positions as bookmarks.* A follower that answers a batch has not applied it yet, so its own position is too
  early. A counter in the state machine comes back in the reply, and ignores entries that hold no uploads.
- *Showing the bookmark with each batch, and with empty batches when idle.* A cut-off replica answers an empty batch
  at once, and would pass for healthy. An overloaded one refuses batches, bookmark and all.
- *Logging progress in the ledger.* It would grow the log every second, and still miss the last one.

A forged bookmark makes a group report slots lost, which the operator can do anyway by logging a `close`.

**Left open then**, and taken up in [rollback-detection.md](retired/rollback-detection.md), where a bookmark is called a watermark. A rollback of every disk that held an upload, to after the last `close`, goes unseen if no front that
holds a later bookmark reaches the group before its close is logged: all of them were restarted too, or stay cut off.
The slot is then released short.
