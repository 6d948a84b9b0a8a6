# One rollback costs slots once

## The problem
An independent check lost 808 saved uploads that two good disks held. A whole group had been rolled back, had reported the open slots lost, and had recovered.
Later one replica was restored from a backup of the abandoned history, and the group cold-started. The old disk held commits that the winning log lacked, so the
cold start said "something may be lost", and the group gave up its open slots a second time. No number was wrong, but the loss of one disk must lose nothing.

## What was tried

| Option | Result |
|---|---|
| Ignore a disk whose machine has voted in a later generation (`b0b43fc`, removed in `2fb41b7`) | It mended the workload, and failed attack A22. A clone's disk looks the same, and there uploads really are missing |
| Remember the names of the generations that were already reported | Not built. An abandoned history may span several generations, and a front shows only the last. An old disk from another of them would still cost a second loss |
| **Say which generation the evidence is from, and bound the loss by time** | Chosen |

Our wrong guess was that the cold start had to decide. It cannot: only the aggregator knows what it has reported. The real fault was that the cold start's answer was one bit.

## The design
A cold start now reports `Loss::UpTo(generation)`, and a watermark carries its generation's number as well as its nonce. So a disk, a front and the ledger all give the
same kind of evidence, and one function takes it in.

Generations are numbered by the time of their cold start. An abandoned generation had ended by the time that the next one in our own history started, so it cannot have counted
for any slot that began later. The aggregator remembers the witnessed time at which each of its last 256 generations started, and gives up only the slots up to the first start after
the evidence. It also remembers that start, and ignores evidence from before it from then on.

This replaced a special case for wiped groups. It also mended a sibling that no run had shown: a front that was cut off through a rollback and a later, harmless cold start
used to cost the slots that were open at the later one.

## What it relies on
The order of generations must be right. We first took it from their numbers alone, and reasoned that a wrong clock could hide a loss only after three restores of the whole group.
That was wrong. The simulator's seed 7918 (at `3c3d74f`) showed that one is enough: a group is restored on hosts whose clocks are 30 seconds behind, and so numbers its recovery
below the history that it replaced. When a disk of that history later wins a cold start, the recovery looks like a leftover from long ago, and its uploads vanish unreported.

So the ledger now corrects the order. Every generation logs a nonce before it counts anything. A nonce that a group reads after one of its own starts belongs to a generation that began later,
whatever its number says, and no evidence is dismissed until the ledger has been read. A unit test in `state/tests/rollbacks.rs` plays this case.

A clone that ran on beside its original breaks the argument that one generation ended before the next began. If its disk is spliced in, only the slots that had begun when the later of the two
started are reported lost. Its closes still contradict the original's on the ledger, as before. P1 is promised against accidents, and privacy does not depend on any of this.

## Result
The check's workload is now a test in `crates/cli/tests/fleet/rollbacks.rs`. It passes, and with the old behaviour planted (`loss-reported-twice`) it fails. The judge had to be
[made stricter](../what-lost-disks-excuse.md#two-excuses-were-still-too-wide) first: it used to pass that run.
