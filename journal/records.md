# Bounds are applied by reading a record

*Aggregators now apply the same rules without branches, and have no sparse counts: see [oblivious-counting.md](oblivious-counting.md).*

**Problem.** The design had the replica that opens an upload merge repeated cohorts, clamp the counts and pack a
new record for Raft. That is a second encoder in the measured code, and a pass over every job for every upload.

**Choice.** The phone's plaintext *is* the record, and any bytes of the right length are one. `Layout::read`
ends a section at the first cell that is empty, out of range or not above the one before, and cuts each count
to its cap. There is no other way to read a record, so the clamp cannot be forgotten, and an empty section costs
one comparison. A hostile phone's repeated cohort is dropped where the design merged it; either keeps the bound.

**Sizes that leave memory.** Dense counts are a fixed array. Sparse counts are padded to
min(cohorts, uploads × cohorts per upload) rows, and a draft release to that divided by the gate.

One trap was found while writing the checkpoint. A closed window never changes, so it looked like a file that
a learner need not fetch twice. But a host could then join one clone's disk to another clone's group and see from
the skipped transfer that their counts are equal, which tests a guess at one phone's upload. Counts are therefore
always written and always sent. Only ids and ledger entries are shared by hash.
