# Measuring scale

The figures are in [the earlier benchmarks](earlier-benchmarks.md#scale). Unless it says otherwise, each run was made once, on shared virtual
machines whose network tunnel uses their own cores.

## Which generator

The largest bar is 225,000 check-ins a second for five minutes, with the counts checked exactly.

- **`tally fleet` on several machines.** Whole phones cost 0.5 to 1 ms a check-in, so 110 to 225 cores. Its judge
  also gives each upload a cohort of its own, and a release has room for about 3.2 million of those, against 67
  million. Not built.
- **The generator of `tally bench`**, which keeps sums and not a history. Chosen. It took 19.6 cores at 225,000/s,
  or 87 µs each.

So `tally load` shows that the totals are right, and not the other promises. An upload lost and a like one counted
twice would cancel out. The fleet rules that out, at lower rates.

The generators do not talk to each other. Each works out the jobs and the clock from one small file and writes a
record, and a last step adds the records up. A test sends a share that no record shows, and the check must fail.

Killing a machine kills a front, so a generator's thread now moves to another, as a relay would. It repeats a failed
GET at once. A failed upload goes back to the caller first, because "overloaded" from the second front would
otherwise be taken for "certainly not counted".

## 3,000/s with one machine down

The first run had a p99 of 312 ms on half-idle machines. Our guess was the shared hosts or their network. So the
second run sent bare UDP probes beside the load: of 19,358, none took over 60 ms, while the p99 was 367 ms. The
guess was wrong, and the delay was ours. Held to two cores of a 4-core machine, the same build had a p99 of 59 ms.
`a4acba2` grows the table of descriptors at the start and spreads new connections by measured load. With it, the
2-core machines had a p99 of 75 ms. We did not try its two halves apart.

## From 1 to 8 groups

Every upload goes to a group at random, so the slowest leader sets everybody's p99.

1. **2-core machines, a front beside each aggregator.** Eight groups missed the p99 at every rate. The hosts were
   taking up to 0.36 of a core from the machines that held leaders. One group did worse for its size than two or four,
   which shows how noisy these machines are.
2. **4-core machines, likewise.** One group held 90,000/s. Eight held 360,000/s and missed at 480,000/s (114 ms).
3. **Were the generators the limit?** A connection carries at most 256 check-ins at once, and some were near that.
   With twice the generators, one group rose to 105,000/s, so there they had been. Eight groups did not rise: 140 ms
   at 480,000/s, with generators at most 47% busy and the leaders' machines 74 to 83%. Two and four groups were not
   run again.
4. **Fronts on their own machines**, 8 in place of 24. One group held 90,000/s and eight 560,000/s: 78%, with rates
   tried at 70,000, 90,000 and 110,000 for each group. This layout also has more cores. The single group missed at
   110,000/s (902 ms) by more than at 130,000/s (247 ms), so stalls set these limits more than CPU does.

One cost does grow with size. Each front sends each group a batch every 15 ms, so batches go as fronts times groups,
and get smaller. At 30,000/s for each group, the aggregators spent 21 µs on a check-in with one group, 29 with two,
30 with four and 43 with eight. With 8 fronts and 70,000/s for each group, eight groups spent 16 µs, against 12 for one.

## With rounds

[Rounds](retired/rounds.md) stop Raft entries from growing with the fronts. We then measured again, with a front beside each aggregator.

1. **2-core machines, again a mistake**, with the earlier front and one trial each. At 30,000/s for each of eight groups, rounds cut the aggregators from 6.1 cores to 4.3,
   and the median from 179 ms to 96. But the hosts took 7 of the 48 cores and the tunnel 8. Eight single groups, side by side
   at that rate, had p99s from 79 to 401 ms. That measures the machines, and it shows that one single group is no yardstick.
2. **One core of a 3-core machine**, at `1b062fe`. The hosts took next to nothing. Measured one by one, the eight sets held 34,000 to
   55,000/s, and together 272,000/s: 75% of the sum. The aggregators spent 16 to 20 µs on a check-in, against 10 to 17 in one group.
3. **A leader that falls behind shares the opening.** When a round took over 10 ms to open, it asked the fronts to take turns with
   its followers. We expected this to rescue the slowest set. It is `2e4194e`, removed in the commit after it.

   | p99, ms, eight groups | 272,000/s | 288,000/s |
   |---|---|---|
   | The leader opens | 85; and a trial with 1.2% refused | 114 |
   | It shares | 102 | 150 |

   Three trials against two show no gain. Each follower's rounds are more entries for the same leader to order.

What is left is that every group and every front gets an equal share, however slow its machine.

## Unequal turns

A group's share could not move, since offers had no weights yet. But fronts do over half the work, and that can.
So a relay gave each front a run of requests, halved for every 6 ms by which it answered later than the median front, and the
generators used the same code (`1e097cb`). The median, since a front that refuses at once inside the encapsulation would be the quickest.
We then halved for every 3 ms and counted refused views too (`35230c0`), and also ran the fronts at a lower priority than the aggregators.
Both were built on `a1058b2`, and `b9c92fb` removes them.

Eight groups, one trial each. Every trial missed the p99. The cells are the share refused, and the fronts' µs for each check-in:

| Offered, thousands a second | 288 | 312 to 316 | 344 to 348 | 384 |
|---|---|---|---|---|
| Equal shares | 2.7%, 29 | 1.1%, 27 | 1.3%, 25 | 1.6%, 24 |
| `1e097cb` | | 1.9%, 31; 2.1%, 32 | 2.0%, 30 | 2.9%, 29 |
| and nice 10 | | 2.0%, 29 | 2.5%, 28 | |
| `35230c0` | 1.3%, 33 | | | |
| and nice 10 | 1.1%, 31 | | | |

Load did move: at 348,000/s, the fronts beside leaders used 0.26 to 0.33 of a core and most others 0.42 to 0.55. But the fronts paid
15 to 20% more, we suppose because each connection carried less at a time. And the refusals hardly followed the rate. Below 384,000/s they came with hosts
taking a third of a core or more from a server, at times a leader's, which no choice of front avoids. The hosts changed from minute to minute and the rows were
not alternated, so this shows no gain, and does not show that there is none on steady machines. We stopped its search after three trials of twelve.

Our script also gave each trial the next one's binary. That touched only the column of 288, whose labels we corrected by the order of the trials.

## A stricter yardstick

Taking each row's best trial rewards luck. So for `a1058b2` we fixed [a search and a rule](earlier-benchmarks.md#from-1-to-8-groups) beforehand, and
it gave 63%. We had also meant to report the highest rate that held twice, but three sets held none twice. The trials of turns ran between
the search's third pair and its fourth.

The bar is missed, and in this layout on these machines equal shares could not meet it: the slowest set held 70% of the mean, and eight
groups held 91% of eight times that. We did not try weights on an offer's keys, handing the lead to a group's least busy
machine, a longer wait in fronts that serve many groups, or fronts on their own machines again.

## Relief and weights

We then let [followers relieve a late leader](retired/relieving-the-leader.md), and gave groups [weights](weights.md). Three more searches followed, each
with its rules written first. [Their figures](earlier-benchmarks.md#from-1-to-8-groups) are in the earlier benchmarks. **The bar is still missed.**

1. **Machines of one core, a front beside each aggregator.** Eight groups missed four times, from 432,000/s down to 322,000, and we stopped two pairs short
   of the six planned. The hosts took 3 to 3.8 cores from the 24 servers, against 0.6 to 1.4 when the same machines ran as single sets. We suppose that they
   charge a machine for its packets, and 24 fronts times eight groups make many.
2. **Fronts apart, aggregators of 0.4 cores.** This gave 86% after its twelve pairs, and we nearly stopped there. But eight trials of single sets had left check-ins
   unanswered while their servers had room, which points at the generator. A weak generator lowers linear, and so flatters the result. With two fronts and two
   generators each, the same sets held 24% more, and the 86% became 70. We had said beforehand that the larger linear would count.
   The first trial of two groups was lost, because our script started it before the last trial had freed its ports.
3. **Aggregators of 0.25 cores**, so that the generators had room in every row, with two fronts to a set and weights from five earlier trials: 71%.

**We had blamed the slowest group, and that was only part of it.** With weights, eight groups held about what eight copies of the slowest set would have.
But at the same rate for each group, a check-in cost the aggregators 12 µs in place of 9. Rounds had stopped Raft entries from growing with the fronts, and we had assumed that what was left
of a batch, one HTTP exchange, was cheap. By difference it is about 0.2 ms on these machines. That includes the further rounds that followers make.
Over loopback on a very busy Xeon, one run each, a group at 12,000/s used 0.44 cores with two fronts and 0.52 with sixteen, or 0.1 ms a batch. Most of the rise was in
the thread that talks to fronts, half of it in the kernel. Making the groups smaller, to spare the generators, made this fixed cost loom larger: the cap that cured one bias brought in another.

Weights gave 4% in the second search, from two trials that held, which is within its noise. So they work, but we have not shown what they gain.

Not tried: a front that waits longer for each batch the more groups it serves, which halves the batches for 10 ms of mean latency; a few large fronts in place of many
small ones; and eight groups of whole machines, which needs generators for over 1.3 million check-ins a second.

## Slow seconds

- In the trials of 15 s, seconds 8 and 13 were often the slowest. That is when windows close and their releases are made, on the
  same one core. We take drawing noise, eight releases at once, to be the cause, and have not shown it. On a real clock it comes once in four hours.
- Earlier runs with no fault often had a few check-ins of about a second. [One likely cause](retired/rounds.md#the-slow-tail) is gone, but they
  are not: four of the trials that refused nothing had a slowest check-in of 1,050 to 1,100 ms. That is still TCP's wait for a lost SYN,
  and generators now open connections under load, but we have not traced one. In ten later trials each front and generator sent 12 to 23 SYNs
  again, of 500 to 1,150 connections, and no listener's queue overflowed. So the network does lose some.
- The earlier five-minute run lost a third of one second's receipts with no fault. In the later one, no second away from the fault fell
  more than 1% short. We never found the cause.
