# Shards get homes

**Decision.** A triple is home to its shards. Fronts send it their uploads, only it and one stand-in take up their tasks, and only it loads their checkpoints. Any node still takes any upload and can do any task, so no promise rests on a home.

## The problem
Sixteen triples on five cores made no release at 300 check-ins a second, a load that one triple carries. At the first count their open files grew from 5,000 to 150,000. A build that counted every call showed three causes.

| Cause | Seen |
|---|---|
| A slow read went to every store | 247,000 reads of batches, for two counts |
| Every node took up every task, and asked all 47 others about each. A late answer meant that nobody was at work | 48,000 of 75,000 such calls timed out. Counts began 768 times, which is 16 shards on 48 nodes |
| Each shard read every batch, and each drafter loaded every shard's checkpoint through a cache of eight | By reading |

Keeping tasks within their triple had not helped alone. With reads kept there too, 16 counts finished and still no release came. [Counting](../docs/counting.md) mends the reads. This page is about the rest.

One shard also counts on one core, at about 52,000 uploads a second, while [three quarters of its triple's cores were idle](where-the-time-goes.md). A peak hour of 400 million phones is 108 million uploads, or 4 to 12 minutes for each of six shards.

## Where a home is written
| Option | Verdict |
|---|---|
| A field `home` for each shard | This was the design. It needs a new format, which stops every program of an earlier release as soon as one shard has it |
| Six shards for every triple, always | A relay's bundles would be six times thinner, and a phone fetches its key apart once there are several. Most deployments need one |
| A number of shards for each group | A group's share would be its weight times its shards, and weights would no longer mean what the manual says |
| **The shard's number names its home**, and all groups have as many | Built. An earlier node takes shard 10002 for one with no triple, which it already ranks by a hash. It then counts beside the home, and the first close wins |

Every edit of the configuration passes through one function that makes further shards follow their group. So draining, weighing and removing did not have to learn of them.

## Turns
| Question | Chosen | Not chosen |
|---|---|---|
| Who may do a task? | The home, and one other triple | The home alone, as designed. A home with full disks or without the build would then wait for an operator, which it did not before |
| How often is a node asked? | Once in 300 ms, for all tasks | Once for each task. A backlog then makes load of its own |
| What does no answer mean? | A refusal means gone. Silence means that only after ten seconds, and then for all tasks | Gone after 400 ms. That began the 768 counts |
| A mate waits for a seal that we have seen | Its answer says how much of the log it has read. It is passed over if it stays behind for ten seconds | Another id for a count that is due. A mate that was one entry behind would have lost an hour's work |
| Who counts which shard? | Six shards take the six orders of three nodes, and move on by one each slot | A hash of the slot, as before. All six would fall to one node |
| A release was published twice | A node reports a task for 4 s after its end | The log cannot show that the ledger has the numbers, so a mate found nobody at work, and did it again. Across regions 935 were logged for 590 |

## Results
Sixteen triples, at 300 check-ins a second for 40 s with an hour of seven seconds. This is one run of the `dev` profile, on four cores of a machine whose load was 50, with the new reading too.

| | Before | After |
|---|---|---|
| Releases | None in 150 s | All 15, by 80 s from the start |
| Counts | Begun 48 times each | 176, each made once |
| The nodes' open files | 150,000 | 7,200 at most |

We did not run homes without the new reading, so we cannot say what each gains alone. The 48 nodes take two cores before any count, with a test's quick chores, and that has not changed.
So they still cannot start on one core, which is all that the earlier test of this showed. That test stays, as a known issue, and another plays the run above.

## Not built at first
With tokens, a new triple's shards are offered from the day after tomorrow. Until then it takes uploads only while the homes are down, drained or 100 ms late, which it does as soon as it has a segment.
Giving it a fixed share at once would make every counter read from it, and a group that was added by mistake could not be removed for a week.

## A newcomer's share
That left a triple idle for up to two days, just when its operator had found the others short. So fronts now give it its weight's share of the batches, by turns, while any of its nodes says that it can commit.
The second objection was wrong: the week is for verdicts, which only a group whose key was offered owes. One that only saved is needed until those hours are counted. The first stands, and lasts two days: counters read that share from the newcomer, and counting itself does not move.

| Option | Verdict |
|---|---|
| Offer its shards at once | A token could count in two shards that day |
| Move an existing shard's home to it | Counting would move too. But a shard's number names its home, so that is a new format |
| **A share of the batches** | Built, in the front alone. In a test with tokens, it saved its first upload within 5 s of the deployment's start |
