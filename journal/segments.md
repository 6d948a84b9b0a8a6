# Writing and sealing segments

## The problem
Three replicas kept one mutable history by Raft, so every recovery had to choose among disks that might be old copies. That gave 72 bug pages, and five round trips for a receipt.
But sums commute, and retries are known by their ids, so uploads need no order. Immutable batches need no choice, since two disks' contents can always be joined.

## Options
| Option | Verdict |
|---|---|
| Keep Raft, and take the witnesses off the receipt's path | With sites 80 ms apart, the median fell from 473 ms to 136. But the cold start and its known faults stay, and a rollback could go unseen |
| One set of batches for each slot, fenced on a quorum of disks | An old disk forgets its fence |
| Segments fenced at stores' processes, with watermarks in the background | A prototype took 65 to 70 µs for a check-in, against 121 to 137. But a rollback could lose a second's receipts, and no node could restart without the ledger |
| Segments sealed from the keepers alone | Two restored keepers would shorten a release, though all three stores are good |
| **Segments that name keepers' processes, and turn to the stores only if those have ended** | Chosen. A receipt takes two round trips, and no promise about old disks gets weaker |

[The manual](../lib/segment/README.md) has the rules. They came with an abstract model of 83 million states, which left out marks and progress. Building them changed these things.

## Faults in the first design
- **A mark was only a length.** An outbid writer can leave three batches on one store, while its successor commits and marks a chain of two. If two keepers and two stores then forget, the seal is the *longer*
  chain, passes the mark, and lacks the marked batch. Marks now have ballots. We found this by reading, and `a_longer_seal_that_lacks_a_successors_marked_batch_is_lost` stages it.
- **Only a silent writer was sealed for.** A live writer sealed its old segment only after opening a new one. On full disks it can open none, so the slot would never finish, and no space would ever be freed.
  A segment whose `Open` is logged after its writer has restarted would also stay open for ever. Now any node seals whatever is still open a minute after the floor has passed it. That one rule gives progress, and
  needs no guess about who is alive. Sealing for a silent node stays only because an early seal is likelier to need no stores.
- **The first three answers to a fence decided whether stores were needed.** With two keepers restarted, one slow and one node dead, the seal would wait for a person, although the slow keeper's answer was enough.
  The sealer now goes on asking while it lists.
- **A seal could overtake a mark**, which was then ignored, though it proves a loss. It now counts until the slot is finished. A writer also compares its own seal with all that it has committed.

## Simplifications
- **No record says "lost".** The proposer was to turn a seal below a mark into one. The replay does that, from a slot that each entry carries, so an auditor needs no trust in the proposer for it.
- **The sealer reads only the highest ballot's batches**, and of those only the first, the last and any that too few stores have. What a successor took over had been voted for, and so stored. Walking a whole
  hour's chain across sites 80 ms apart would have taken hours.
- **Three machines have no clock**, and safety rests on them alone. The writer that starts them has all the clocks.

## Wrong guesses
- We meant to probe a store by putting the first batch again. That would have refilled a wiped store with the very batch whose absence shows the wipe.
- We meant a writer to seal all its node's earlier segments whenever it opens one. Two copies of one node would then have sealed each other's for ever. It seals only those that it held, or found at its start.
- Writers and sealers both waited 60 s for a silent store, so the others would have fenced a node with a bad disk just as it moved on. The writer now waits half as long.

## What was not built
Each header could carry its writer's committed end. A sealer that found a gap below that would then notice most losses between marks too.
