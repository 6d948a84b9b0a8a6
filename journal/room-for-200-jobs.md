# Room for 200 jobs

## The problem
About twenty jobs used up what a phone allows, since everybody wrote `epsilon = 1`. Behind that stood three more limits: the default delta allowed 50 jobs, phones took on about 50, and aggregators about 60.

## The budget
The figures of the first two rows are simulated, and neither was built.

| Option | Verdict |
|---|---|
| Overbooking: reserve less than the worst case | Intervals by region are a third narrower, but the busiest 3% of phones fall silent, and the worst cohort's interval never holds |
| Lanes: each phone answers a secret sixth of the jobs | Intervals are twice as wide as by dividing |
| **Divide it: a job with no epsilon takes one of 100 or 200 parts** | Chosen. Noise is 2.4 times that at epsilon 1 |

A whole hundredth each would leave nothing for the jobs that measure who answered, so 95% is divided. Only a job with no epsilon gets the smaller delta, so that SQL which gives one compiles as it did.

## The phone's time
Counting has a fixed time, which must cover the worst case (P7). It was 16 µs for each byte of a job's entry, and 1,024 bytes more, so 200 jobs would have needed about 9 s.
We expected to need one pass over the rows for all jobs. But 200 ordinary jobs count 1,000 rows in 54 to 79 ms. The price was wrong, and not the work: it charged for notes, names and variances, which no row meets.

*Effort* charges for what a row does meet. These are the shares of the fixed time that counting took, for 1,000 rows and as many jobs of one shape as fit. Each is the best of five, from one run on a busy server in the `dev` profile (`crowded::the_share_of_its_fixed_time_that_counting_takes`). Counting gives up at 75%.

| Shape | With the first prices | With an index of the cohorts |
|---|---|---|
| 200 ordinary jobs | 2.8% | 4.1% |
| A long filter, which was the worst case before | 7.2% | 10.6% |
| A cohort for each row | 18.9% | 11.4% |
| A rollup | 18.0% | 9.7% |
| 16 counters | 10.6% | 4.3% |
| 1,000 names | 7.5% | 7.5% |
| Long domains | not run | 35% |

The filter's code did not change between the runs, so they differ by that much through load alone. We had guessed that packing a domain costs 512 units, and raised it to 3,072.
With 200 ordinary jobs the effort is 94,000. A check-in then keeps the processor busy for 2.3 s and returns after 4.5 s, on a clock that counts only the fixed times. At the limit, counting alone has 4.6 s.

## Phones in the field
They stop at their old limit and say nothing, while they go on answering the rolls. The 60th job would have read as answered by all.

| Option | Verdict |
|---|---|
| Only list their jobs first | The share that answered is wrong for all the others |
| Make every job without an epsilon unreadable to them | Today's fleet would answer none |
| **Once their limit is nearly reached, a job names the present edition** | Chosen. They skip it, and its roll too. New phones hold the other jobs to the old limit, so all editions answer the same ones |

The two editions take different times over one offer, so the time of an upload shows which a phone has.

## The servers
Aggregators do not enforce their limit on work, so admission now allows four times as much. `tally bench --mode direct --rate 600 --seconds 30 --hour-s 30 --server-cores 1` ran with 20 and 200 jobs in turn, on a busy machine. The servers' processor time for each check-in was, in µs:

| Jobs | All roles | Aggregators | Ledger | Front |
|---|---|---|---|---|
| 20 | 1,242; 1,068; 1,114 | 266; 227; 234 | 189; 162; 164 | 45; 40; 41 |
| 200 | 1,492; 1,533; 1,523 | 436; 437; 449 | 281; 295; 290 | 104; 92; 101 |

That is 1.20, 1.44 and 1.37 times as much. An hour of 30 s makes releases weigh more than they do in life.

## The bytes
With 200 jobs a returning phone moves 12,380 bytes in the bodies and paths of a check-in, which misses the aim of 12 KB. Of those, 6,400 are the offer's list of jobs. A new job or term adds about 870, so 200 jobs of 28 days add 6,000 on an average day. No change of offer makes a phone fetch a job that it holds.
A view that gave the list as indexes into the log would save about 6,000. It needs a second form of view at relays and fronts, and was not built.
