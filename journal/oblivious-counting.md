# Counting without looking

## The problem

A large job kept the cohorts that it had seen in a hash table, which grew when it was full. The operator can fill that table to the brim with
fakes, send a captured upload, and see whether the table grows: it does unless the upload's cohort was among his fakes. Sixteen such questions
read a 16-bit cohort. `side_channels.rs` in the attack tests does this with the aggregators' page faults, since a stopwatch is unreliable on a busy
machine. Growth showed as about 1,735 faults against 4 to 13, and the test read 15 of 16 bits in under 9 s. The same bit was missed in both
runs, with no growth visible at all; we took that for the allocator reusing a table that it had freed, and did not confirm it.

The stopgap was to grow the table with the number of uploads (`a2e8fc0`). That hid the growth, but not which bucket was touched. Small jobs had the
same fault in another form: the kernel hands out a table's pages when they are first written. The second test in
`side_channels.rs` read 16 of 16 bits that way from the build before this one, at 288 faults against 0 or 1. Both tests now read 8, as a constant guess does.

The table had a second fault. It was padded to one row for each cell whenever it left memory, and given up beyond 1 GiB, so a job with a large key
space could not cover a day of 40 million phones.

## Small jobs: bit slices

Every upload must touch every cohort's total. The obvious way compares one cell with 16 cohorts in each AVX2 instruction. We did not build that. It
needs intrinsics, a second version for other processors, and a second run of the taint check.

We transpose 512 records instead, so that each bit of the record becomes one row of 512 bits. Decoding a cell, checking its range and its order, and
cutting its counters to their caps are then a few logical operations for all 512 at once. No comparison is left for a compiler to turn into a branch,
and ordinary `u64` code is vectorised for whatever the baseline instruction set has.

| One replica, one core of an EPYC | Baseline instructions | The same source, compiled for AVX2 |
|---|---|---|
| The peak's 20 jobs | 0.91 µs an upload | 0.54 µs |
| Five times those | 7.1 µs while the host was busy; 4.7 and 5.0 µs on another machine | 2.7 µs |

AVX2 would save about 1 µs over three replicas, of the 190 µs that a check-in cost on that machine. We kept the single version, until [the headline's ten million ids](counting-beside-check-ins.md) made counting matter.

**A wrong guess.** We expected the cost of a cohort to be linear in the cells of an upload, and set the admission limit by that. With 64 cells the
heaviest admitted offer took 10.9 ms for a round of 1,024 uploads, against 4.3 ms with four. The loop was vectorised as hoped; its slices no longer fit
in the nearest cache. Making the low digit smaller and laying the slices out in the order of use changed nothing that we could see on a busy machine
(11.7 ms). So the cost function has a quadratic term, which charges such jobs what they cost.

## Large jobs: keep every cell

Most cells are empty, but nothing may show which, so all are stored. They are stored as the phone packed them, and decoded only for a release. That keeps
the work of applying an upload to a copy, and it means that a partial from another group needs no check: any bytes are cells that some phones could have sent.

**The sort.** A sorting network over blocks on disk rewrites all the data about ten times for a day's 40 million keys. Columnsort writes it twice,
in place, and needs only the one routine that sorts in memory. We chose it on that arithmetic and did not build the other.

**Naming chunks.** A replica skips a chunk that it already has, and the host sees that. Named by content, a chunk would tell him whether two clones hold the
same cells. Named by position, a clone's chunk could pass for ours. So a chunk is named by a hash of the ids of the uploads up to it.

**A sum that wraps.** The old code refused a partial whose totals were impossible. A refusal is a branch, so that check had to go. Without it, a build of the
operator's own could send 2^64 − x, and the cohort would be released only while the honest count was below x. Sums now saturate at 2^62, by masks.

**A crash that fault schedules found.** Two of 42 random schedules crashed a lagging replica. It had taken a checkpoint that named a chunk on its disk, and
before that was written, the leader's later checkpoint arrived, which no longer named the chunk. The chunk was then neither in memory nor in the newest
checkpoint. No count was wrong. A checkpoint that has been overtaken is now not written at all.

## The pending release

The ledger is charged for the hash of a release before its numbers may be looked at, and the encoding's length depends on the numbers. One way out is to
publish a blob of fixed size. A day of domains would then be 16 MB, kept for good by every ledger replica and front, to hold a few kilobytes. We hash the
ordinary encoding instead, in a way that hides its length (`hashing.rs`). It costs two runs of the compression function for each number, and the format of a
release did not have to change.

## The sampler

See [noise-sampler.md](noise-sampler.md#constant-time).

## The check

The first run under memcheck gave no report. That is suspicious in itself, so the check asserts at each step that the data still counts as secret, and begins
by planting four leaks on a real table. We also planted five in the real code, one at a time: a branch in the summation, an index
by a record's byte, an allocation sized by a noisy number, a copy of a secret length, and the removal of the optimisation barrier on masks. Each failed the
check. So without the barrier the compiler really does put branches back.

**The shipped bytes.** That check runs the library with a driver of its own, so its machine code is not what we ship. Comparing the two programs' disassembly would have
covered only functions that are never inlined. But the shipped build keeps its marks, so we run it as it is, under Valgrind, in a real cluster. A chip launches only an ELF file with no
arguments, so the test gives it a two-line program that becomes Valgrind. We expected Raft's timeouts to make that unworkable. It takes about 35 s.

Its first run gave one report, in code that the library's check never reaches: a replica compares the hash of a snapshot's tags with the one that it wrote. Those tags are ciphertext,
so it was no leak, and they are now declassified. It did show that a mark is followed from an upload through Raft and into a snapshot.

## Measurements

On an otherwise idle virtual machine with 32 cores of an EPYC, with a relay and tokens. *Before* is `c7cb546`. *After* is `ce4a236` with only `0df2e0a` and
`d2678ac` on top, so that nobody else's changes are in the comparison.

| What | Bar | Result |
|---|---|---|
| Aggregators' CPU for a check-in, pooled, at 8,000/s | 1.25 times | 69.1, 76.3 and 75.1 µs before; 72.3, 87.3 and 98.5 after. The medians differ by 1.16 times, and the last pair by **1.31** |
| 100 jobs against 20, three pairs | 1.5 times | 1.08 with a connection for each check-in, and 1.17 pooled |
| Counting a round of 1,024, for the heaviest offers | 10 ms | Medians of 0.6 to 9.6 ms. The slowest single rounds took **10.4 and 10.5 ms** |
| 40 million keys of 32 bytes, at 3,000 check-ins/s; one run | 300 s, 256 MB, p99 of 100 ms | 55 s, 109 MB more, p99 of 53 ms (63 in the worst second) |
| Small jobs that close with that one, and during its sort | 5 s | 0.23 and 0.22 s |

The host withheld much processor time during the second and third runs *after*, and during the rounds. In the third, the roles whose code had not changed rose
from 131 to 185 µs, and the aggregators' share of the total fell from 36% to 35%. So we believe the first pair's 1.05 more than the last pair's 1.31, but did not
run it again.

The pause is that of counting alone, and has since been [bounded and measured whole](retired/bounding-the-pause.md). The scratch
file stayed in the page cache, apart from its syncs; a slow disk has not been measured.
