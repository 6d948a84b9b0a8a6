# Measuring scale

The figures are in [the benchmarks](../docs/benchmarks.md#scale). Unless it says otherwise, each run was made once, on shared virtual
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

[Rounds](rounds.md) stop Raft entries from growing with the fronts. We then measured again, with a front beside each aggregator.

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

The bar is missed, by less. What is left is that every group gets an equal share, however slow its leader. Weights on an offer's keys
would mend that, and so might handing the lead to a group's least busy machine. Neither was tried. Nor was a longer wait in fronts
that serve many groups, which would trade latency for fewer requests.

## Slow seconds

- In the trials of 15 s, seconds 8 and 13 were often the slowest. That is when windows close and their releases are made, on the
  same one core. We take drawing noise, eight releases at once, to be the cause, and have not shown it. On a real clock it comes once in four hours.
- Earlier runs with no fault often had a few check-ins of about a second. [One likely cause](rounds.md#the-slow-tail) is gone, but they
  are not: four of the trials that refused nothing had a slowest check-in of 1,050 to 1,100 ms. That is still TCP's wait for a lost SYN,
  and generators now open connections under load, but we have not traced one.
- The earlier five-minute run lost a third of one second's receipts with no fault. In the later one, no second away from the fault fell
  more than 1% short. We never found the cause.
