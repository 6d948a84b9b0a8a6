# The write-ahead log and checkpoints

## The problem
The log must be secret, must show any splicing (A16), and must never reuse a nonce although its disk can be rolled back or cloned. It must
also tell a torn last write, which is normal, from damage further in (F11): a log that silently came up short would still count as a good
disk in a cold start.

## Design
- **One sealed frame for each fsync**, starting on a 4 KiB boundary. With a seal for each entry, a torn batch could leave a good record
  after a bad one, which looks just like damage. With one frame in flight at a time, any genuine header beyond a bad frame proves damage.
- **Headers are sealed by frame number, not by offset.** Our first idea was the offset, but then cutting out one frame shifts all the rest,
  none is recognised, and the splice passes for a torn tail.
- **An empty frame after 100 ms of quiet**, so that the last real frame is not the last frame for long. It also records the commit index.
- **The chain hashes GCM tags**, not contents. Under a key that only one process ever wrote with, a tag stands for its frame, and the
  contents are passed over once instead of twice.
- **A fresh salt for each file, and no file is ever resumed.** A restart begins a new segment.
- **One small `head` names every segment**, so a missing newest segment is noticed. It also lets the files of purged segments be written
  over under a new salt, which gives pre-written segments without writing zeros. We did not measure that against fresh files.
- **The log is also held in memory**, and checkpoints keep it short: every `checkpoint_every_bytes` or 50,000 entries. A member that lags by
  512 MiB more than two checkpoints' worth is removed, since the leader could not purge on its account.
- **A checkpoint from the leader is durable before Raft hears of it.** openraft purges the log without waiting for the install, so the
  other order would leave a moment in which a crash loses both (F3).
- **Parts are named by their salt**, and only frozen ones are carried over, by role. Naming by a hash of the contents would show which had
  changed (A13, A17).

## Speed
`cargo run --release -p replica --example replica_speed`: CPU of all three replicas and the load together, in µs per command, proposed through each
replica in turn. The three variants ran side by side on a shared machine with a load average near 70, so only large differences mean anything.

| Commands/s | KB | As built | With `O_DIRECT` | Applying on Raft's thread |
|---|---|---|---|---|
| 2,000 | 50 | 457 | 431 | 390 |
| 2,000 | 5 | 324 | 306 | 266 |
| 500 | 50 | 846 | 1,047 | 750 |
| 100 | 200 | 2,081 | 1,919 | 1,895 |
| 100 | 5 | 1,096 | 1,052 | 904 |

A later run of the code as built gave 818, 534, 1,479, 2,634 and 1,532, which shows how far the machine's state moves these figures. In it,
commands of 16 MB took 82 ms at the median, and caused no election.

- We expected `O_DIRECT` to be a clear gain. It was within the noise, so it is out.
- Applying on Raft's thread saves 9 to 18%, but one slow command or reader would then stall heartbeats on every replica at once. We pay for
  the hand-off.
- At low rates a command costs 1 to 1.5 ms however small it is, and about 5 µs more for each KB. In a profile, the largest items were the kernel's
  switching and waking of threads. **Fewer, larger batches are what make replication cheap.**
- Two choices were made by reasoning and not measured alone: Raft and its sockets have one thread of their own, and news of a commit waits
  up to 20 ms for entries to ride with. The second is why a follower's `read` can be that much behind.

## A frozen part's name must fix its bytes (A26)
A chunk of ids was first named by key, slot and position, on the ground that every replica has the same chunks. Clones do not. A machine with one clone's
disk that joined the other would keep its own chunk beside the other's counts, and count again every upload that the two chunks did not share. By
repeating this the operator could have counted one phone many times, and so broken P2. We had noted it as an effect of an unseen rollback, and took too
long to see that it can be done on purpose. A test now stages it, and failed. Chunks are now named by their hash, which costs one SHA-256 of 1 MiB for
every 65,536 uploads. Ids do not depend on counts, so a skipped transfer tells the host only which uploads it had sent.

## Limits
- Cutting off the end of the newest segment, or restoring the whole folder, is a rollback. No disk can show that; the cold start's rule that
  a majority of disks is good covers it.
- The log and the manifest are verified only at a start. A checkpoint's parts are [scrubbed](../bugs/q2-a-flipped-bit-waited-unseen.md).
- Entries and network buffers are not zeroed when they are freed.
- Of the folders that were set aside, the first is kept, since the cause may be only a wrong key, and so is the latest.
