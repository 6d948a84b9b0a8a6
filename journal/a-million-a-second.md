# A million check-ins a second, and a whole day

## The question
Three billion phones would peak near 225,000 check-ins a second. We wanted to see four times that on separate machines, with one of them killed,
and with the relay and tokens on. No earlier run on separate machines had either.

## The set-up
The servers were those of `9e18580`, on virtual machines (AMD EPYC with AVX-512 IFMA) whose network is a tunnel that runs on their own cores.
`tally load` offered `pooled` check-ins for 60 s, with 20 jobs and twelve simulated hours. Aggregators checked a token in every upload. **The issuer was
not running**: at this rate it would sign 62,500 tokens a second, which is some twenty cores' work, and it is one process on one machine.

There were 16 groups of three 4-core machines, 8 fronts of 4 cores, and three 2-core machines for the ledger and the witnesses. After 30 s the
first group's leader lost its power, for good.

## Three tries
| Relays | Generators | Saved, of 60 million | Refused | No answer in 5 s | p50, p99, ms |
|---|---|---|---|---|---|
| 16 of 6 cores | 24 of 8 cores | 45,188,356 | 1,272,231 | 13,546,726 | 393, over 5,000 |
| The same, and one beside a follower of each group | 33 | 59,821,278 | 49,956 | 115,314 | 101, 264 |
| The same, but none beside the group that is struck | 33 | **59,908,638** | 35,004 | 47,723 | 103, 215 |

- **The first try** saved about 750,000 a second. We had sized the relays by their own CPU, and forgot the tunnel. Each relay's machine carried 62,500 views
  and uploads a second, and the tunnel's one thread was 78 to 88% busy on three of the four that we looked at. No thread of ours was above 54% there. So the cure was more machines, not larger ones.
- **The second** held the rate, but the p99 climbed for the rest of the run after the power cut. One of the struck group's two survivors also ran a relay, and the other
  lost more than a core to its host's other tenants.
- **In the third** the p99 was back at 266 ms in the second after the cut. The servers had 326 cores, of which 133 were busy, the tunnel's work included.

Every release agreed with the generators' records in all three. But an upload that got no answer may or may not have been counted, so after the cut the check
has only bounds, which are 0.08% of the run apart. **Exact totals were shown only for the hours before the cut.** These generators give up after 5 s, and never return after
a refusal; real phones would have tried again.

We do not know why 47,723 check-ins waited 5 s when the group had a leader again within a second or two. That is most of a second of the group's traffic.

## A fourth try, with phones that retry
First we tried to reproduce those 47,723 on one group with two fronts and two relays, at 40,000 a second. **We could not.** The leader's power cut left 8,211 refused and none unanswered.
The refusals are explained: a front holds at most 16,384 uploads for a group, and an election takes half a second.

The phones of `tally load` now back off and retry until they are saved, and the report says why attempts failed. On the same machines, with post-quantum uploads at 50,000 a second and the same
cut, all 3,001,161 were saved and the totals were exact.

Then we offered a million a second to `3ef7019`: 16 groups, 16 fronts, and 34 generators of eight cores, each with a relay beside it so as to spare the tunnel. **It missed.**

- Four generators fell behind. Nothing bounded their retries, and the two that we looked at had grown to over 10 GB. They wrote no record, so **no release could be checked**.
  Each thread now has at most 4,096 check-ins under way, as in a whole day's run. That has not been tried at this size.
- The other 30 saved 52,877,117 of 52,946,340, which is 99.87%, at a p99 of 2.1 s. They retried 3.3 million refusals. The p99 was worst from the 7th to the 30th second, *before* the cut in the 33rd.
  So some part was overloaded already, and we did not find which.
- All 69,223 that were not saved had been told `closed`. An hour lasts 5 s in these runs, so a phone that is refused for ten seconds has missed its slot, where a real one has an hour or more.

The earlier generator counted `closed` as no answer, so the 47,723 may have been the same thing. That is a guess. The next try needs a slower clock, and generators at under half their cores.

## One group alone
| Offered, for 20 s | Saved | p99, ms | The leader's machine, of 4 cores |
|---|---|---|---|
| 110,000/s | all, and the totals were exact | 173 | 2.5 busy |
| 150,000/s | 124,000/s; the rest were refused, and the totals were exact | | 2.5 busy |

In the second run the followers' machines were 2.0 cores busy too, since they relieve a late leader. No machine was full, and we did not find what the limit was.

## A whole day on one machine
`tally bench --day` sends 40 million check-ins through the example jobs. Its phones try until they are saved, since the point is that none is lost.

Its first full run never ended. The machine was starved by other work, the servers fell behind, and an open loop of phones that never give up grew until the kernel
killed the generator at 83 GB. Each thread now has at most 4,096 under way. [The benchmarks](../docs/benchmarks.md) have the run that followed.
