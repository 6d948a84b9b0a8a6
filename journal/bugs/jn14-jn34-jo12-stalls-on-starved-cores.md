# JN14, JN34, JO12: stalls on starved cores

An independent reading of this journal at `0a02a54c` listed every stall that it calls untraced. They were known issues with no test, since none has a trigger. Here each is held against the promises.

The promises let faults cost time, but never a right answer. No page reports a saved upload that was lost in these runs, or a wrong release. A check-in that is not saved is sent again. The figures of speed hold for the machines that [the benchmarks](../../docs/benchmarks.md) name.

| Id | What was seen | Why no promise is shown broken |
|---|---|---|
| JN14 | [48 nodes on one starved machine fell behind](../receipts-from-nodes.md), under a clock 400 times too fast | That is 400 times the counts and releases, on shared cores. One triple is meant to carry the required load |
| JN14 | 22 releases were logged as made 48 times | Any number of nodes may do a task at once, and all publish the one draft that was charged |
| JN34 | [Six tests failed](../fast-ci.md) at a load of 250 on 14 cores | They passed once the machine had room |
| JN34 | [A follower exited with status 0](../retired/promise-checks-of-0.1.md), and rejoined when it was started | A host exits so only on SIGTERM or SIGINT. Other work shared the machine |
| JN34, JO12 | Check-ins went unsaved in [searches for the capacity](../the-headline-of-version-0-1.md), and at [10,000](../refusing-quickly.md) and [a million](../a-million-a-second.md) a second | Phones are told to retry, or time out and do. The required load is 3,000 a second |
| JO12 | [10.7 s without a receipt](../fault-campaign.md) at a load of 130, and [one short second](../scaling.md) | Both ended unaided. The fault tests still fail on a stall of over ten seconds, so a return would show |

## Played again
These runs were on a shared machine, at a load of 100 to 260.

**JN34 and JO12 are what a lack of processor time looks like, and break no promise.** Every server of `aff0fa36` was given 2 ms in each 2 s, for 12 s, under 100 check-ins a second.

| | Longest stall | Slowest check-in | Saved | Releases | Promises broken |
|---|---|---|---|---|---|
| Raft | 12.4 s | 15.5 s | All 4,073 | All 14 | None |
| Nodes | 12.4 s | 15.9 s | All 4,073 | All 14 | None |

That gives the symptoms above: over ten seconds with no receipt, and check-ins that wait for more than five. They ended within half a second of their cause. It does not prove that each old sighting had that cause. But none lost or miscounted an upload, and each ended unaided, so they are no longer listed.

**JN14 is real, and stays open.** The reading above was too kind to it.

| Triples | Cores | Offered | Outcome |
|---|---|---|---|
| 1 | 1 | 100 a second for 20 s | Passed in 38 s, with 20 s of processor time |
| 16 | 1 | The same | Had not begun after 130 s, with 126 s of processor time |
| 16 | 4 | 1,000 a second for 60 s | 2,407 of 59,946 saved after four minutes, and no release |

The logs are full of calls between servers that timed out. Our guess is that the repeats of those calls keep the cores full. By reading, counting has such a loop too: every node past the twelfth has the same turn, and takes a peer that is 400 ms late for idle, which would explain releases that were made 48 times.
Neither was traced, and no fix was tried. Nodes on machines of their own do not take each other's cores. `fleets::known_issue_jn14_*`, in `nodes`, plays the second row.
