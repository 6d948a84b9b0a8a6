# A cut that moves, and a step that nobody answers

**The third option below lost data, and is gone. See [R1](../bugs/r1-a-moving-cut-and-one-lost-disk.md).**

## The problem
Cut one of three replicas off for a few seconds, and then move the cut to another. Two machines are up and connected, yet no receipt
comes until the second cut heals. Plain Raft would go on. All six of the simulator's first seeds with a moving cut failed.

The cause is a rule of ours. A leader takes the vote from a replica that has been silent for 3 s, so that the other two can later restart
without it. When the cut moves, one of the two voters is gone, so there is no quorum. A cold start then waited for that voter, since it
might hold the only good copy of a commit: the other's disk could be an old one.

## The options
1. **Never take a silent machine's vote.** That is plain Raft, and mends this. But with one machine dead, a restart of either other
   would then stop the group until an operator came. We expect that accident to be far more common.
2. **Trust the remaining voter**, since its process never restarted, and so its disk cannot be old. This was our first idea, and it is unsafe. Let B and C
   be the voters. A and B go on without C, in a new generation. Then A is rolled back, the cut moves, and A and C start afresh from
   C's log. C is honest, and knows nothing of what A and B committed.
3. **Trust any majority of the machines whose processes have run ever since they caught up.** Each of them holds all that its machine ever
   helped to commit, and every quorum includes one. In the story above A has restarted, so it does not count.

We chose the third. It is one more condition in `cold_start::decide`, which the model checker calls too, and its searches still find no loss.

A replica that cannot reach a healthy leader must not use this to depose it, or two cold starts could take turns for ever. So a replica does not count if it
follows a leader that has not reported. At first no follower counted, and 28 of 200 seeds still failed: a leader that has lost its quorum
goes on sending heartbeats to a learner.

## Getting within two seconds
Deciding was not all. We also changed these:

| Wait | Before | Now |
|---|---|---|
| A poll waited for the silent machine | 1 s in each round | 100 ms, once a majority has answered |
| Entries stayed on a connection on which TCP had backed off | up to 5 s | They are sent afresh when a heartbeat goes unanswered |
| A lost SYN | 1 s | 500 ms |
| A step of a cold start, sent to a machine that then lost power or was cut off | 10 s | The coordinator polls it meanwhile, and gives up after 500 ms of silence |
| A generation's founder stopped before any other voter knew of its vote | 4 s | None: a cold start follows at once if nobody can campaign |

The fourth was a known stall of its own. Before the change, the slowest recoveries in about 1,300 seeds took 9 to 11 s. A shorter timeout for the step would
have been simpler, but a step takes several syncs, and a slow disk needs the ten seconds. A poll needs no disk, so it tells slow from gone.

The first brought a bug of its own, which a few of the deployment's seeds found. A poll that was no longer awaited never timed out, so its
connection stayed in TCP's backoff, and a vote that was sent on it later came a second late. Polls now run to their timeouts.

The fifth was found by the round that was written to test the fourth.

## On real processes
In the default deployment, at 100 check-ins a second, we cut off a follower for 6 s, and then the leader for 10 s, twice. The longest time without a receipt
was 10,092 ms before these changes, and 618 ms after them. That is one run of each, on a busy machine. The proxies that make those cuts do not
make TCP back off, so the simulator is the harder test.
