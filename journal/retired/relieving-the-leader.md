# A late leader's batches go to its followers

## The problem
Fronts sent every batch to the leader, which opens it for the least. At 30,000/s the leader used 34% of a core and each
follower 6 or 7%. So a group was as fast as one of its three machines, whichever had won the election, and
[eight groups](../scaling.md) were as fast as the slowest of eight leaders. A leader that was slow but alive was never passed over.

## The test
One group at 22,000/s for 12 s, each aggregator on a core of its own, on a Xeon that was also compiling. After 4 s, busy loops
join the leader's core. Three leave it just enough, and six leave it a seventh. One run each:

| | Three loops: p99, ms | Six loops: refused, of 264,000 | p99, ms |
|---|---|---|---|
| The leader opens everything, `c006a30` | 90; 93 | 63,114; 61,348 | |
| Replicas say how busy they are, `ffecd98` | 98 | 28,448 | |
| The same, relieving from 25% busy and not 50% | | 1,798 | 319 |
| **Fronts time the answers**, `4ec6e89` | 74 | **0** | 102 |

## Asking the replicas
An earlier try, `2e4194e`, had a leader ask for turns when a round took over 10 ms to open. It showed no gain, but there the followers' cores
were full of fronts' work, and the hosts were noisy. We had taken that for a verdict on the idea.

This time each answer said what share of the last 200 ms the replica had spent opening, and fronts moved batches in proportion.
In a model it settled well. **We had assumed that a full leader would report 100%.** It reported 40 to 69, since opening is only about half of what it
does, and a starved process mostly waits in its other threads. But the trace showed something better: batches sent through the
followers took 9 to 57 ms, while those sent to the same starved leader took 183 to 331.

## Timing them
So the front goes by its own clock, and the measured crates are unchanged. A replica is late by the longer of its last answer and its oldest
unanswered batch, less the quickest answer that the group has lately given. That subtraction keeps distant replicas and slow disks from
looking late. A follower goes first when it is about 20 ms less late than the leader, so a group at ease works as before.

On separate machines of one core each, with fronts elsewhere. Two groups ran side by side, once at each rate; these are their p99s in ms:

| Offered | 100,000/s | 130,000/s | 165,000/s |
|---|---|---|---|
| `c006a30` | 78, 100 | 124; 10% refused | not tried |
| `4ec6e89` | 52, 53 | 75, 72 | 91, 94 |

The aggregators spent 8 µs on a check-in either way. We did not find the new limit.

## The quickest answer was the wrong one
Found by reading, and shown with fake replicas. An answer that needs no commit comes at once, and we timed those too.

- **A follower that was cut off from its leader, and so lacked the current offer, was never late.** It called every upload unknown, which also
  made the quickest answer nearly nothing. Where a commit takes over 20 ms, the leader then looked late for good, and phones were told to
  retry though two replicas were well. A follower that calls most of a batch unknown is now passed over, until a spare copy shows it back.
- **One batch of junk made a distant group look late**, for a thousand times its usual answer. Only answers with a bookmark are timed now.

## Not built
- **Handing the lead to a quicker machine.** It would also move the ordering, which is what is left of the 102 ms. But it stalls the group, needs a
  rule against passing the lead round for ever, and leaves two machines of three idle.
- **Always taking turns.** It triples the Raft entries, and between sites adds a round trip to two batches in three.
