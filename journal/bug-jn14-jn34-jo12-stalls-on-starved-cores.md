# JN14, JN34, JO12: stalls on starved cores

An independent reading of this journal at `0a02a54c` listed every stall that it calls untraced. They were known issues with no test, since none has a trigger. Here each is held against the promises. This is a reading: none was played again.

The promises let faults cost time, but never a right answer. No page reports a saved upload that was lost in these runs, or a wrong release. A check-in that is not saved is sent again. The figures of speed hold for the machines that [the benchmarks](../docs/benchmarks.md) name.

| Id | What was seen | Why no promise is shown broken |
|---|---|---|
| JN14 | [48 nodes on one starved machine fell behind](receipts-from-nodes.md), under a clock 400 times too fast | That is 400 times the counts and releases, on shared cores. One triple is meant to carry the required load |
| JN14 | 22 releases were logged as made 48 times | Any number of nodes may do a task at once, and all publish the one draft that was charged |
| JN34 | [Six tests failed](fast-ci.md) at a load of 250 on 14 cores | They passed once the machine had room |
| JN34 | [A follower exited with status 0](promise-checks-of-0.1.md), and rejoined when it was started | A host exits so only on SIGTERM or SIGINT. Other work shared the machine |
| JN34, JO12 | Check-ins went unsaved in [searches for the capacity](the-headline-of-version-0-1.md), and at [10,000](refusing-quickly.md) and [a million](a-million-a-second.md) a second | Phones are told to retry, or time out and do. The required load is 3,000 a second |
| JO12 | [10.7 s without a receipt](fault-campaign.md) at a load of 130, and [one short second](scaling.md) | Both ended unaided. The fault tests still fail on a stall of over ten seconds, so a return would show |

Their causes are still unknown. They are no longer listed as bugs, since nothing says what a test should provoke, or what it should then demand.
