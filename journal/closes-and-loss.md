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

**Left open.** A majority rolled back to a point after the last `close` cannot be seen.
