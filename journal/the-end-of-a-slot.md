# The end of a slot

**Problem.** [Near capacity](ten-thousand-a-second.md), the slow seconds and the refusals come as a slot ends. We suspected the disk, or a lock.

## What a trace shows

We sampled the servers' cores each millisecond with `perf`, and timed every sync. This was a debug build on a busy machine, at 2,000 a second, with 400,000 uploads in each slot.
Calm seconds took 1.1 cores. **Nothing blocked.** The enclaves and the relay went on working, and no sync took over 10 ms. But four bursts of work follow each other:

| Step | Lasts | Further cores | Who |
|---|---|---|---|
| The floor rises, and three nodes open and seal segments | 160 ms | 1.6 | The ledger and the witnesses, in several rounds with about 200 further syncs |
| The slot is counted | 1.2 s | 0.7 | One enclave and its host |
| Its checkpoint is stored, and its close is logged | 240 ms | 1.3 | All three hosts, and then the ledger and the witnesses |
| The next slot is counted early | 1.2 s | 0.7 | Another enclave and its host |

At 8,000 a second, check-ins leave only 0.8 of the four cores free. So we take the stall to be **a short overload of the CPU**, which the relay answers by refusing. We did not trace at that rate.
It fits that the first and third bursts need no loaded ids, and that the stall remains when the deployment is in memory.

### The ledger's rounds

We guessed that each node's opening and seal took a round of its own. **That was wrong.** We traced the release build of `734a743d` with `strace` and `perf`, and read its log, under `tally bench --mode direct --server-cores 3 --rate 100 --hour-s 5` on a busy machine.
The three openings already share one entry, and the three seals another. The floor, the openings, the seals and the close each need the round before, so four is the least. The two ends that we counted took four rounds and six; marks make the difference.

| Syncs in a round | Where |
|---|---|
| 4 + 4 | The keepers vote for the entries, and then for the checkpoint |
| 8 | Each witness replaces its checkpoint's file |
| 3 + 6 | Each proposer appends the entries, and replaces its head's file |
| 3 | Each node appends to its copy of the log |

In that build, the proposers and witnesses took 75 and 100 ms of processor time over the 200 ms of two ends, or under half a core. No function of ours had 2% of it.
Two cuts were possible, and **we built neither**, since we reckon that together they save about 2% of four cores in that window:

- A proposer could write its head once a second, and save up to six syncs a round. But that file is what refills keepers that have all lost their disks, and it would be a second old where it is now milliseconds old.
- A commit that only publishes a checkpoint could skip the four calls that confirm the log's ballot. But those calls are how a leader learns that it must leave stock witnesses alone.

## What we tried

Each is `tally bench --mode direct --server-cores 4 --rate 8000 --seconds 19 --hour-s 5 --ids 1600000`, on a quiet virtual Zen 3, with the two builds in turn. Every release was right.
Two ran at once on separate cores, one on the disk and one in memory. The switches are in `dd1a63ce`.

| Where | Linger, ms | Rests | Niceness | p50, ms | p99 | Worst second | Refused | µs each |
|---|---|---|---|---|---|---|---|---|
| Disk, `864009cc` | 20 | No | 10 | 69, 64, 63 | 147, 120, 136 | 176, 174, 190 | 67, 75, 29 | 422, 400, 393 |
| Memory, `864009cc` | 20 | No | 10 | 67, 63, 60 | 141, 109, 98 | 180, 125, 125 | 33, 0, 0 | 418, 396, 381 |
| Disk, while the host took 0.5% away | 12 | Yes | 10 | 70 | 255 | Refused | 445 | 460 |
| Memory, likewise | 20 | Yes | 10 | 74 | 211 | Refused | 897 | 443 |
| Disk | 12 | Yes | 0 | 53 | 111 | 151 | 65 | 389 |
| Memory | 20 | Yes | 0 | 60 | 102 | 148 | 0 | 377 |
| Disk | 12 | No | 10 | 54 | 96 | 131 | 0 | 395 |
| Memory, with the relay's rounds of 3 ms in place of 5 | 12 | Yes | 10 | 47 | 87 | 127 | 44 | 402 |

- **Kept: a bundle that holds a hundred uploads leaves after 12 ms**, and the front's pace is 10 ms in place of 15. That takes 10 ms off the median, and about 15 off a calm second's p99. Below 5,000 a second, bundles wait as long as before.
- **Dropped: rests** (`0782ff76`). A count that was not due rebuilt its ids one chunk at a time, and rested for as long as each step had taken. That halved the fourth burst's height, and the worst seconds were no better. It does nothing for the first and third, which are the tallest.
- **Dropped: the niceness.** The runs with and without it overlap.
- **Not decided: rounds of 3 ms.** One run gained about 5 ms more, for perhaps 20 µs, which is a twentieth of the capacity.
- **The disk adds to the stall**: the p99 was 6, 11 and 38 ms lower in memory.

## Before and after

These are three runs of each in turn, alone on such a machine, with `--rate 8000 --seconds 12 --hour-s 4 --ids 300000`. The ranges of the p99 overlap, and those of the median do not.

| | p50, ms | p99 | Worst second | Refused | µs each |
|---|---|---|---|---|---|
| `864009cc` | 62, 70, 67 | 100, 125, 110 | 126, 155, 132 | 0, 10, 3 | 393, 422, 419 |
| `f2f12264`: the shorter linger, and no niceness | 58, 56, 52 | 108, 91, 79 | 129, 101, 95 | 4, 0, 0 | 423, 401, 379 |

We have not run it at 10,000 a second, nor for the headline's 120 s.

## What is left

**The stall is not fixed.** In the order that we would try them:

1. Hash a checkpoint's files off the host's only thread, and store one at a time while uploads are coming.
2. Let the relay queue through a burst of a fifth of a second. It now begins to refuse at a wait of 30 ms.

[We have since done both](making-room-for-receipts.md), and paced the whole count.
