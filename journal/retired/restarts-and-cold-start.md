# Restarts and cold start

## The problem
Raft is safe only if a voter remembers its vote and its log. Our disks can be wiped or restored from an old copy, and a seal proves who
wrote a file, not that it is the latest. So a process never resumes a vote: it takes a new Raft id, and the vote is never even written
down. That leaves the question of how a group with no running voters starts again (F1, F2, F3, F7, F8).

## One log across generations
openraft has no way to force a new membership on old logs.

| Option | For | Against |
|---|---|---|
| The winner turns its log into a checkpoint, and a new Raft starts from it | Simple | Every cold start writes a checkpoint and sends it to each loser; a loser's old log needs guarding meanwhile |
| **The generation is the high part of Raft's term** | The winner appends two entries and is elected. Raft's own log matching repairs the losers, who fetch only what they lack | A loser whose *committed* entries are not in the winner's history breaks Raft's assumptions |

We built only the second. Its weakness arises only after a majority of disks was lost or rolled back, and is met by a *lineage*: each cold
start records where the log it inherited ended. A machine whose commits are not in the lineage sets its folder aside and rebuilds.

## Where the plain rule was not enough
The rule was "wait for every voter and learner of the newest membership reported". Working through it by hand, we found ways in which one
stale disk loses acknowledged entries. None was seen in a run; each now has a defence, and the first three have unit tests in `cold_start.rs`.

1. **An uncommitted removal.** A appends "remove C" and is deposed; B and C go on; power fails; B returns stale. A's membership is the
   newest reported, and excuses C, the only good copy. So only a membership *known to be committed* excuses anyone. The log records its
   commit index for this, at no extra fsync under load.
2. **A generation that one machine only promised.** A and C commit in it; A returns stale; B's log knows nothing of C. So a promise
   records who was invited, and they are awaited until the promiser has caught up again.
3. **A stale declaration of loss** would excuse a machine's replacement. Asking every disk that is not empty to agree was not enough: see [model-checking.md](model-checking.md).
4. **A half-refilled disk** is not empty, but may lack what its predecessor acknowledged. It counts as empty until it holds its own admission.
5. **A report that has gone out of date**, because its machine gave up and rejoined the old group. So the winner begins only after every
   loser has confirmed that it still holds its promise.

A promise binds the *id*, not the machine. A machine that promised while the others were really fine (F2) just joins them under yet another
id. Were the machine bound, it would have to force a cold start on a healthy group in order to return.

**A disk from an abandoned history.** This one was found in a run, by a second reader. All three disks were wiped, so the group began again at
generation 1. Later a single replica was restored to before the wipe, and won the next cold start against two good disks. The loss was reported, but
one bad disk must lose nothing. Preferring the history that most disks share would fail when the old disk's membership excuses a good machine. So a
generation's number is now at least the time in milliseconds, which also covers a group that was rolled back. Safety within one history does not depend on
the clock; only this defence does.

That was half of the fix, and its test looked only at the data. The good disks now won, but the old one held commits that their history lacked, so the
group still reported a loss and gave up its open slots. A commit from before the history's first generation now counts for nothing, since that
generation's own cold start reported it lost. The same reader then broke it again, with a group that was restored and not wiped: one disk from
the branch that it had abandoned made it report a second loss, of 808 saved uploads that two good disks held. We first tried (`b0b43fc`) to ignore a
disk whose machine has voted in a later generation. The workload's lost releases fell from 35 to 15, but the attack A22 then failed: a disk from a clone looks
exactly the same, and there the other disks really do lack acknowledged uploads. A needless report of loss is better than a short total, so we took it out again.
[One rollback costs slots once](one-rollback-costs-slots-once.md) has the fix that stayed.

## Never disturbing a quorum
A cold start opens with a poll that changes nothing and needs an answer from every member, so a working leader is always seen. If the
answers show that too many voters' ids have stopped, it proceeds at once; otherwise Raft gets 4 s to elect. Coordinators take turns by
name, 150 ms apart. When two collide, both may give up, which is always safe.

## Figures
`cargo run --release -p replica --example replica_speed`: three replicas in one process, an empty state, loopback. Six runs, of three variants of
the log's code, on a shared 32-core machine with a load average of 40 to 95, so these are noisy.

| | ms |
|---|---|
| First start to the first commit | 123 to 225 |
| Cold start to the first commit | 134 to 367 |
| Leader killed, to the next commit through a follower (54 kills) | 404 to 582 |
| Restart, until it votes again | 87 to 348 |

A follower campaigns 460 to 600 ms after it last heard from the leader, which is nearly all of the failover.

## What went wrong
- Sixteen stress tests at once used up the machine's ports. We blamed redialling dead ids, and added a back-off, which is right anyway. But
  the machine still had 29,000 closed sockets lingering: one stress test opens about 40 connections a second, its proxies' included, and each lingers for a minute.
- `read` went on answering for a moment after the disk had failed. The full-disk test caught it only on a crowded core.

## Limits
- A machine that dies for good *before* the leader has removed it (3 s, or 60 s if it is only silent) is still awaited by a cold start. That takes `declare_lost`.
- With three machines and one removed, both others are needed: a second death stops the group until one returns or is declared lost.
- A group needs a majority of its machines running, so declaring a majority lost is not enough: replacements must be started too.
- A first start cannot be told from the loss of every disk, so it reports `may_have_lost` and needs every machine.
- A replacement takes over the lost machine's name. The list of names is fixed for the life of a group.
