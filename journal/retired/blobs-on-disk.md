# The ledger reads blobs from its checkpoint

**Problem.** Every build, model and release stayed in every replica's memory. The long runs showed 2.5 MB more for each
simulated day, with no end.

**Choice.** Each piece of a blob was already a file: a frozen part of the replica's checkpoint, sealed, synced, and sent to
a replica that lacks it. So the ledger now lets go of a piece once a checkpoint has it, and reads that file. How a blob
is committed has not changed. It took three small additions to `replica`: `stays_on_disk`, `shelved` and `read_part`.
A start still verifies every file, one chunk at a time. A file that rots later stops its replica when it is read, and the next
start refills it.

| Not chosen, nor built | Why not |
|---|---|
| The ledger writes its own files as it applies commands | Nothing measured changes, but each blob is on disk twice, and a start still loads them all |
| Blobs beside Raft, with only their names in it | A second protocol for replicating, repairing and refilling |

**Measured.** Three replicas were sent 2,400 blobs, 2.5 MB to a "day", a quarter of them 485 kB and the rest 5 kB. All were then
killed and started, and every blob was read back and checked. The largest replica's resident memory in MB, one run
each of a development build, on a busy machine:

| After day | 20 | 40 | 60 | 80 | 100 | 120 | Peak from the restart on |
|---|---|---|---|---|---|---|---|
| Before | 91 | 139 | 196 | 249 | 306 | 353 | 341 |
| After | 58 | 63 | 67 | 68 | 69 | 68 | 45 |

**A wrong guess.** We first ran `long.toml`'s jobs for 30 days at a tenth of its rate, expecting the same slope. With so few
phones nearly every cohort is withheld and a release is 250 bytes, so the old ledger grew by only 4 MB, and the new by 2.
That is mostly the cost of entries, not of blobs.

**Limits.** Entries, and the name of each blob, are still in memory: the 2 MB above, for 2,800 releases. Each blob is a
file, and a checkpoint's manifest lists them all and is searched in order. We have not tried more than 3,400.
