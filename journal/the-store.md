# How a store keeps batches

## The problem
Every receipt will wait for two stores' syncs, and all three stores spend CPU on it. Everything behind the relay but the enclave should cost under 30 µs for each check-in.
An upload is stored as 108 bytes and a digest of 16, and a bundle has about 100 uploads at 3,000 a second. So a batch is about 12 KB, and its cost is almost all in the sync.

**The roofline** is one write in place and one sync, three times: 3 × 62 µs, or 1.9 µs for each check-in. Hashing 124 bytes three times adds about 0.2. The disk's bandwidth is no limit: 24,000 a second are 3 MB/s.

## Servers
An earlier trial put batches of 10.7 KB, in one run each. One copy cost 3,512 µs of CPU in MinIO, 637 in PostgreSQL, and about 220 as a synced append. None of them notices its own restore from a backup, so they
would spare us no protocol.

## Layouts
`lib/store/examples/layouts.rs` lets them take turns, on ext4 without a journal. Each figure is one run's median CPU for a durable batch, in µs. The machine's load was 18, 100 and 37.
The two libraries are in that file as of the commit "Compare ways to keep a batch durable", and were then taken out so that nobody has to build them.

| Layout | 12 KB | 80 KB (first and last run) | Median wait at 12 KB, first run |
|---|---|---|---|
| A file for each batch, renamed into place | 309, 403, 544 | 343, 920 | 936 |
| redb 3.1 | 244, 314, 268 | 422, 444 | 646 |
| fjall 3.1 | 139, 155, 141 | 238, 266 | 412 |
| A growing log | 133, 159, 182 | 163, 184 | 475 |
| The same with `O_DIRECT` | 104, 140, 107 | 131, 113 | 398 |
| A log in space from `fallocate` | 106, 114, 119 | 137, 150 | 372 |
| **A log that writes 256 KiB of zeros ahead** | **70, 85, 64** | 132, 124 | 200 |
| A log over an old file | 62, 72, 71 | 73, 73 | 209 |
| The same with `O_DIRECT` | 45, 82, 61 | 65, 73 | 187 |

Zeros ahead reach the roofline for small batches, and halve the wait, because most syncs then change no metadata. They double what is written, so writes over 32 KiB do without them.
Reusing old files would save about 100 µs on a batch of 650 uploads, which is 0.5 µs for each. It would keep deleted batches on the disk, and make every reader tell old records from new.
`O_DIRECT` gains too little for its aligned buffers. fjall costs twice as much, and would also copy each batch again when it compacts, which runs this short hardly show.

## What the real store adds
`examples/speed.rs`, at 12.4 KB, with each change alone. The variants ran in turn, twice, at a load of 48. That doubled the first row against [the quieter runs](../lib/store/README.md).

| µs | Direct | Over HTTP |
|---|---|---|
| As built | 307, 243 | 494, 333 |
| Without the zeros | 473, 358 | 654, 443 |
| Syncing on the caller's thread | 114, 118 | 238, 209 |

So the hand-over to a thread and back costs as much as the disk does, or more: about 1 µs for each check-in at each store. We pay it, since a hung disk must not stop the thread that also serves the writer.
A store with a runtime of its own could save it for the two remote copies, but could then no longer refuse or list while its disk hangs. That was not built.
The whole is 7 µs for each check-in in bundles of 100, and 2.3 in bundles of 650, against a roofline of 2.1 and 0.5.

## One log, or one for each segment
We first meant to have one log, so that all puts could share a sync. With 24 puts in flight, one segment cost 83 and 88 µs a put, and three cost 96 and 108. At real rates, 30 to 240 puts a second with syncs of under
a millisecond, puts seldom meet at all. One log would need counts of live records to free a file, and index files to start quickly. With files for each segment, deleting is `unlink`, and a start reads only names.
The price is that the first use of a segment after a start reads all of it, and that a disk which limits its operations sees up to three times as many.

## Other choices
- **Records stand alone.** [Raft's log](retired/write-ahead-log.md) had to tell a torn end from damage. Here a missing batch is found by the chain, so a reader just tries the next block.
- **A file is never resumed** after a restart or a failed write, and is synced and [dropped from the cache](retired/a-failed-sync-and-the-page-cache.md) before it is read. Otherwise a listing could count a copy that a power cut would take.
  The simulator passes 400 seeds, and without the drop 27 of 40 fail.
- **The version is in the file's name.** In a header, one flipped bit would look like a newer release's file, and stop the store.
- **The reserve.** A disk that simply filled up could never empty: batches are deleted only after a checkpoint has been stored.
- **SHA-256** and not a faster checksum, which would be one more dependency for 0.2 µs.
- **Paths name the node**, so that two wrong addresses cannot make one store a quorum, and a stranger's 404 is not "absent".

## The cost of a put
`cargo run -p store --example speed -- FOLDER BYTES` measures a put. These are medians of two runs of the `dev` profile, on ext4 and a virtual EPYC whose other work held the load between 35 and 100:

| CPU for one put, µs | 100 uploads (12.4 KB) | 650 uploads (81 KB) |
|---|---|---|
| Called directly | 164, 167 | 414, 423 |
| Over HTTP, with the caller | 275, 291 | 562, 494 |
| The same, with 24 in flight | 96, 108 | 408, 243 |
| One direct and two over HTTP, **for each upload** | 7.1, 7.5 | 2.4, 2.2 |
