# Breaking the system at random

The figures are in [earlier-fault-runs.md](retired/earlier-fault-runs.md). This is how they were got, and what went wrong.

## A pass was not enough
An early run gave no receipt for 38 s, and passed: refusing is never wrong. So a run can now demand recovery too.

| Measure | Why not, or why |
|---|---|
| The share acknowledged | It depends on how long the faults last, and on the machine |
| The longest stall | It counts time for which faults had taken the quorum, and with two groups the healthy one hides the other |
| **Each group's gaps, less the time that a fault was in force** | It blames the system only for what it could help, and one bound fits every schedule |

It does not see a trickle: the collapse below passed it.

## Never losing a majority
A random schedule wipes a second disk while the first is still refilling, and the judge then excuses every lost release.
Spacing wipes far apart would skip the most interesting moments. So a drawn fault looks at who has caught up when it fires,
and takes only disks that can be spared. About one in twelve of them finds none. A separate family loses a majority on purpose.

## What failed
**The judge, in 6 of the first 64 seeds.** "Uploads have no receipt, and no release by serial number covers them." We first
suspected the attackers' oversized records. In fact a stale view had shown new phones an offer from before any job existed.
Their uploads were 117 bytes of nothing, and belonged to no total. The judge now needs no fate for an upload whose offer
names no job; it already checks that list against the ledger. The seeds, unchanged, are tests.

**The same words, in four tests at a load average of 540.** The clock plans showed that the senders had stopped 4 to 9 s after the
drain's end, which is past the serial job's one spare hour (1.5 or 2 s). So phones had time to seal for slots that it does not cover;
the histories were not kept, so that is inferred. A view that arrives after the drain's end is now never given to a phone, and attackers
stop aiming. The judge and the tests are as they were.

**The simulator, after any long outage.** At 2,500 a second, runs passed with half their check-ins unfinished. We suspected
the front of spending its handshakes on phones that had given up, and tried it: one front on one core, 3,000 a second, no
aggregators for 15 s. It never recovered, but the front was nearly idle, and the simulator had six cores in the kernel. All
phones dialled from one address, which had 16,384 ports, and `connect` was searching them. The cap on phones' sockets (7/8 of
the file limit) protects files, but lay above that.

| Phones dial | Acknowledged, of 269,512 | Backlog gone after |
|---|---|---|
| From one address | 40,912 | never |
| From 250, with `IP_BIND_ADDRESS_NO_PORT` | 261,420 | 20 s |
| **From 250, with a plain `bind`** | 258,888 | 35 s |

One run each, the last on another machine. We kept the plain `bind`, which needs no `unsafe`. A lower cap would also have
worked, by sparing the front the very storm that we wanted it to meet. The cap still does some of that: phones beyond it time
out without reaching the front.

**The 38 s stall** had been blamed, without proof, on the proxies between servers sharing the phones' threads. Its logs fit:
three live replicas each waited for the other two to answer. We ran `failing-aggregators.toml` at 3,000 a second on two cores,
with and without the proxies' own threads. Without, the longest stall was 71 s, with the same log lines; with, 2.1 s. Its
beginning was real, though. A leader wiped while only two replicas vote stops the group until it is running again.

**A ledger rolled back whole**, in 3 of 16 seeds. It had passed a fixed schedule; other faults around it found both of its
[known limits](retired/refilling-the-ledger.md). Witnesses now keep the entries, and fronts the blobs.

## False alarms
- Some phones reported `fork` where we expected `unwitnessed`. They were ahead of the forged history, so they could prove it.
- A 12.6 s gap with a majority always connected looked like a bug. It is the price of dropping a silent voter, which is what
  lets two survivors restart without the third (F8).
- One seed, 201, took 4.6 s to recover, after a replica was killed twice just after a cold start could begin. That fits the 4 s that
  Raft is given to elect before another cold start. We did not confirm it.
- In the first long run an aggregator's memory climbed by 0.5 MB a second until its next restart, which looked like a leak that
  the faults were hiding. A run with no faults showed the same climb ending after three minutes, at about the size of the log
  that is kept in memory.

## Two seed tests that depended on speed
Both failed once, in a development build on a machine with four to six times more work than cores.

- **Seed 5** went 10.7 s without a receipt, against `--recover-within 10`, on a machine at a load of 130. We never found the
  cause. The limit was taken out of the tests as a bar on speed, and put back when a review showed that they would
  then miss a stall that a later fault happens to cure.
- **Seed 1001** wiped two disks of three, and lost no release; the judge found every acknowledged upload counted. One victim
  had returned from an earlier wipe only 2 s before. By the code, if it was not yet a member again, the other two held every
  commit, and could rightly start without it. That test now takes either outcome, and a new one, which waits until all three
  vote, demands the loss. That run's server logs were not kept, so the cause is inferred. Two accident tests now stage each
  order step by step. With one victim dropped and still away, the survivor was in every quorum, and nothing is lost (F8). With
  both voting, the open slots are (F12). Counting an absent machine as a lost disk would have met the old demand, but would
  give up acknowledged uploads whenever one machine is down and another loses its disk, which P1 forbids.

## A drain that waits for the faults
At a load average of 540, seed 2002 failed its demand for a receipt from every group after the last fault. Faults that wait for a release had
come late, and the last was undone at 57 s, when the phones had been stopped at 55.

| Option | Why not, or why |
|---|---|
| A longer `drain_s` | The clock runs on at an hour in 1.5 s, so a slow machine gets days more of closes and tokens. And if every phone has finished, no receipt comes however long we wait |
| Stopping the clock | Servers' timers follow it, and no real clock stops |
| **`overtime_s`: a slow clock, and new phones until each group has answered since the last fault** | A run whose faults end in time gets no extra phone. In any other, the 10 s limit on recovery now holds after the phases too |

The seeds' tests also demand that every check-in has ended, and that after the phases no fault waits 10 s in calm for its release:
overtime had let pass a stall of releases that the old drain would have failed. The campaign has no overtime, so that a starved run still shows as one.

**The 10 s limit is still a bar on speed.** At two tests to a core, twice what `make test` runs, all twelve passed. At six to a core every one
settled all its check-ins and broke no promise, but seven missed that limit, by gaps of 11 to 31 s, with the simulator itself 11 to 21 s behind.
We left the limit as it is.

## The issuer's fsync
A build whose issuer never synced passed the fleet, even through real power loss. The aggregator's rig holds writes back until a sync, but the
issuer reads its own unsynced pages, and that rig knows nothing of folders. So the test lets every write through, and a preloaded library copies
each file or folder as it is synced. A cut puts the copies back. It caught all three planted bugs, each at the first try, in about 4 s.

## A release that was "not collected", and then came
One run with no faults failed `same-answer`. Its load ends at a midnight, when the ledger logs another offer, and its clock
then jumps by days. By the code, an offer logged while a checkpoint was being cosigned could be left out of that checkpoint,
though the checkpoint's time made the offer's slots due. The ledger now does not publish such a checkpoint, and signs again.
We did not reproduce the race in a cluster. A test now stages it on the ledger's state, and fails without the rule.

## The last check, on `0b57c9d`
How many seeds of each set to play was fixed beforehand, by the time that there was. No promise was broken. One generator now gets 95% through the
network's plan and over 99% through "together", against 15% and 43% before. Three things were not clean.

**Slow disks.** With all three capped for 10 s, receipts stopped for 4.7 s; three runs of older builds had no gap over 1 s. One more run took the caps apart:

| Cap on every server | Longest gap | A replica's log grew, in MB a second |
|---|---|---|
| None | none | 0.5 |
| 2 MiB a second | 0.3 s | 0.5 |
| 20 operations a second | 1.1 s | 1.1 |
| Both, twice | 1.2 s, 7.7 s | 1.2, 1.6 |

We first blamed the cap on bytes, but alone it does little. The log's growth fits this: when a commit takes over 100 ms, a front gives each batch to all three
replicas, and each logs it. Larger writes take more operations, and once a commit takes over the front's 1.5 s, nobody hears the answers and retries add more. We did not trace
batches, and the generator has changed too, so we cannot say which commit made it worse. We left it: it costs only time, and a change to the dispatcher would have come after every measurement.

**Seed 1018 from outside was changed after it had passed**, to give its rush a gateway. We played its first form too, and it failed: in three minutes the front never had to shed, so no fault
fell. The judge also said that P3 was broken, for 8 uploads sealed in the last 24 ms, under checkpoints that the aborted run's auditor had not yet read. We started the kept
deployment again, and both were in its log. So that form tests the machine's speed, and changing it was right. The present seeds still had 48,243 bare attempts shed.

**Two cores for a run are too few when a majority is lost.** Sixteen at once kept the machine about 85% busy, 14 of 32 runs held retries for over 5 s, and seed 1013 was starved.
Alone, it held none for over 40 ms. The table keeps its first run.
