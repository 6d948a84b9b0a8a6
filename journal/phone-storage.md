# What a phone stores, and in what order

**The problem.** A phone's privacy rests on two facts about its own disk: it sends at most one upload a day, and no warning
leaves twice. Phones are killed without notice, and a write that reports failure may have landed. The same code must also
run as hundreds of thousands of simulated phones in one process.

**Options.** These were weighed on paper; only the last was built.

- *One file.* Simplest to reason about, but recording one warning would rewrite every job and list, and each simulated phone
  would own a copy of them.
- *A key-value store with transactions.* Asks more of every app that embeds the crate, and we need only one transaction.
- *After a failed write, read back what is there.* What can be read is not known to be durable, so this learns nothing.
- **Four whole files, written first and believed afterwards.** Chosen. The one transaction (warnings out, upload in, day used)
  lies within `state`. The checkpoint is written before anything is proven against it, and only moves forward, so stored
  entries never need proving again. After a failed write the phone keeps its old memory: it acted on neither version, so a
  restart may find either.

**The case that the rule misses.** The process dies after the rename and before the sync. It restarts, finds a pending upload
and sends it; then the power fails, the old file returns, and the same warnings are sealed again. So a retry rewrites `state`
before it sends. The crash test has this as a third fate for a write, beside lost and landed.

**A pending upload that can never be answered.** A retry needs no view, but only a view's witnessed time may discard the
upload. Looking only when the phone's clock says so would strand a phone whose clock is wrong. So every failed *retry* is
followed by a view. That is one more cacheable GET per attempt during an outage, and none otherwise.

**Keys are not kept.** They last a day and are checked on every check-in, so `entries` changes only when jobs, builds or models
do, and simulated phones share one copy. The front inlines the keys in every view.

**Evidence.** A failed consistency proof does not show a fork: the proof may just be wrong. It does when it leads to the new
root and to a different old root, so the phone tells `fork` from `inconsistent`. A proof from a power of two omits the old
root, and a fork that starts after the phone's checkpoint contradicts nothing that it holds; both are kept as undecided. Four
pieces are kept, proven ones first, so that a flood cannot push one out.

**Measured** with `cargo run --release -p phone --example check_in_cost`: 20 jobs, a log of 20,000 entries, last seen a day ago. Three
runs on one core of a shared Xeon whose load average was 23, so times are rough. Storage is in memory, and TLS, HTTP and the
receipt are left out. Memory includes the pending upload.

| Phone | Time | Memory |
|---|---|---|
| Real: opens its files, checks 20 jobs and 7 signatures, seals | 487 to 627 µs | 33 KB |
| Simulated, cloned from a primed one (200,000) | 73 to 76 µs | 1.2 KB |
| Simulated, reopened from its files | 75 to 81 µs | 1.2 KB |

The view was 2,468 bytes, the upload 217 and the receipt 17.

**Do the tests bite?** Ten defences were taken out one at a time: the rewrite before a retry, the day check, deleting the
warnings, consistency, time going back, two inclusion checks, a list's hash, the daily sum and a model's hash. Each made at least
one test fail. Only the crash test noticed the first.

**A mistake.** The first version bounded what one offer could make a phone download, but not what it kept, so a series of
offers could have filled the disk with lists. Found by rereading; both are bounded now.

**Limits.** Whoever can write the phone's storage, or restore it from a backup, can reset its day and its checkpoint. The
files' checksums catch only accidents. A damaged `state` or `checkpoint` stops the phone rather than let it guess.

## What recording writes, and what passes for a restore

- Recording writes 8 KiB in place, which needs no free space, and replaces a file of 780 KiB after about 120 KiB of rows.
- These are taken for a restore: deleting a stamp; remounting a file system without lasting inode numbers, such as FAT; and, on one that neither tells a time of creation nor reserves space, a new owner or label, or a new mode if it has no symbolic links.
