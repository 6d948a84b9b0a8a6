# Reusing the block that was freed last

**Problem.** With mimalloc, allocation still took 11 to 15 µs of the relay's 200, and half of that in the few instructions that take a block from a list. [We had suspected cache misses](what-is-left-in-a-check-in.md#what-did-not-help).
mimalloc hands out the rest of a page before it reuses a freed block. So a handshake's short-lived allocations walk through a page for each of their sizes.

We had each thread keep up to 16 freed blocks of each size up to 2 KiB, and take the newest first: `ops/cli/src/allocator.rs` in `3aa40267`.
**It was quicker, and we took it out.** An allocator should be one call to a library. This was 130 lines with `unsafe` under every server, for about 1% of a check-in on Zen 3.

## Options

Each figure is one profile of the relay at 3,500 a second, on a Xeon so busy that µs varied by a tenth. So we give the time outside the kernel and the public-key cryptography, as a multiple of that cryptography's, which took about 68 µs.

| | Multiple | Verdict |
|---|---|---|
| mimalloc | 1.13, 1.15, 1.14 | |
| With transparent huge pages | 1.05, 1.07, 1.11 | See below |
| A first stack of 32 blocks up to 4 KiB, which copied whenever a block grew | 1.08, 1.03, 1.04 | |
| That, with huge pages | 0.96, 0.97 | |
| The stack of `3aa40267` | 0.94, 0.98 | About 12 µs less, and about 4 on Zen 3 |
| mimalloc again, in turn with the next two | 1.11, 1.16, 1.14 | Kept |
| jemalloc (`tikv-jemallocator` 0.8.0) | 1.08, 1.04, 1.00 | About 7 µs less |
| snmalloc (`snmalloc-rs` 0.7.6) | 1.12, 1.05, 0.94 | It follows the machine's load, which fell in its last run. It also links the C++ library |

**jemalloc, which has such a stack of its own, is the one to try next.** We have timed it only in the relay, on that busy machine. By the proportion above it would save 2 or 3 µs on Zen 3.
Its memory, its `configure` step under `tools/build-release` and its licence notices in the packages are unchecked, so mimalloc stays.

Huge pages stay off. [On a quiet Zen 3](a-cheaper-check-in.md) their gain could not be told from the noise, and every server's memory grew by half or more. A fault may also wait while the kernel compacts memory. `MIMALLOC_ALLOW_THP=1` turns them on for one server.
