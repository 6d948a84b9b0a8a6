# Under overload, a thread refuses a share that follows its wait

**Problem.** At twice the capacity in `pooled`, refusals had a p99 of 120 to 430 ms against our limit of 100, and saved
check-ins about 300. [One guess](working-in-rounds.md#the-slowest-refusals) had failed, so this time we traced it.
Figures are from a Xeon that was busy with other work, unless they say EPYC.

## The trace

A throwaway build stamped one check-in in ten at each step, and logged every turn of every connection and every break
of a thread. `c006a30`, `--mode pooled --overload --rate 55000 --seconds 5`, 29,947 refusals:

| p50 and p99, ms | In all | In the generator | Opening a connection | From sending to the front's decision | Back |
|---|---|---|---|---|---|
| All | 62, 221 | 1, 9 | 0, 146 | **54, 175** | 3, 24 |
| The 19% over 100 ms | 128, 307 | 1, 11 | 0, 191 | **113, 197** | 3, 25 |

Each was a view, refused by the thread's lag. None was an upload, none came from a backed-up group, and no connection was
closed. The slow ones were spread over the whole rush, in waves about half a second apart:

| ms into the rush | 1,000 | 1,100 | 1,200 | 1,300 | 1,400 | 1,500 | 1,600 | 1,700 | 1,800 |
|---|---|---|---|---|---|---|---|---|---|
| Refused | 58% | 5% | 75% | 99% | 86% | 19% | 10% | 42% | 41% |
| Their p50, ms | 40 | 125 | 110 | 75 | 45 | 22 | 129 | 137 | 174 |

- **It was all or nothing.** Once the queue had drained, a thread let in everything for at least 100 ms. Most of that
  work came later, as uploads, so the queue went on growing after the refusals began. And a *break* was any moment with
  no task ready, though the sockets might be full.
- **The signal missed much of the wait.** It timed the queue of tasks. But tokio looks at the sockets only when that
  is empty or every 61 turns, and a thread took 30 to 300 turns in 100 ms.
- **A connection moved between threads, and its socket did not.** So a request could wait for a round of each. One
  thread had 15 breaks in the 100 ms in which the other took 32 turns and had none.

The generator and the onset, which we had suspected, were not the cause. Opening a connection was slow too, as it takes
several such waits.

## The change

- The wait is timed by a 1 ms timer, which is found when the sockets are, and queues behind them.
- The share refused is proportional to that wait, plus its integral over a target, as in PIE (RFC 8033).
- A wait counts for at most three times the CPU that the thread used in it. That replaces the rule about breaks: a
  thread that was only held up refuses nothing.
- A socket moves with its connection, which moves only when another thread should have it.

We made these changes together, so we cannot say what each gave. The same trace then had
refusals at 9 and 41 ms, none over 100, and no waves.

## Choosing the constants

`--overload --rate 70000 --seconds 5`, and a steady 70,000 or 76,000 a second for 4 s. Capacity wandered about there, with the other
work on the machine. Two runs each:

| Tolerated, ramp, target, settling, ms | Refusals' p99 | Saved, p99 | Refused at 70,000/s | At 76,000/s |
|---|---|---|---|---|
| 25, 50, 12, 200 | 54, 37 | 122, 95 | 1,241, 943 | |
| 40, 50, 20, 200 | 82, 88 | 137, 126 | 0, 0 | |
| 50, 60, 25, 300 | 137, 140 | 147, 148 | 0, 0 | |
| 35, 30, 18, 200 | 81, 102 | 118, 160 | | 40,861, 14,986 |
| 40, 40, 12, 200 | 121, 109 | 152, 143 | | 31,210, 22,716 |
| **30, 50, 18, 200** | 70, 74 | 127, 118 | | 22,094, 1,172 |

The tightest refuses load that could have been served in time, and the loosest misses the limit. With refusals turned off,
76,000 a second had a p99 of 459 ms in the first round and 67 in the second.

## Views without a future

A refused view still passes through HTTP/2, and each request had a future of 1,824 bytes, allocated and copied.
Views are now answered in place. At `--overload --rate 70000`, in seven pairs, thousands saved a second went from 47, 56, 56,
51, 46, 48 and 45 to 45, 64, 74, 54, 46, 57 and 56. That is weak evidence, and below capacity we could measure no gain.
Spelling the refusal's JSON only once was not built: it was about 1% of a profile.

## Before and after

`c006a30`, and that with the three commits that end in `212ef35`, in turn. On an idle EPYC, `tools/bars overload` and a steady 25,000 a second:

| | Before | After |
|---|---|---|
| Refusals' p99, ms | 116, 202, 194 | **49, 48, 47** |
| Saved, p99, ms | 332, 344, 340 | 212, 244, 233 |
| Capacity found, a second | 31,438, 36,125, 30,853 | 34,749, 36,193, 33,493 |
| Saved a second, at twice that | 45,534, 44,399, 39,857 | 40,396, 39,316, 46,318 |
| Front's peak, MB | 92, 95, 91 | 68, 70, 74 |
| Front at 25,000/s, µs | 27.2, 27.8, 28.3 | 27.3, 26.8, 27.8 |

On the Xeon, with rushes of 5 s, the p99 in ms:

| | Refusals, before | After | Saved, before | After |
|---|---|---|---|---|
| `pooled`, 55,000 | 178, 197, 365 | 53, 57, 67 | 279, 281, 512 | 101, 119, 118 |
| `pooled` with a relay, 22,000 | 90, 56, 113 | 44, 44, 60 | 225, 191, 257 | 139, 137, 134 |
| `direct`, 9,000 | 33, 41, 30 | 29, 30, 31 | 197, 219, 188 | 177, 177, 219 |

Nothing was refused during an election at 3,000 a second, in either mode or with a relay.

## What is left

- **The margin is thin where refusing is itself much of the work.** At `--rate 70000` on the busy Xeon, seven runs had a p99 of 90
  to 105 ms five times, and of 259 and 494, with 64 to 105% of that rate saved. The old code had 451 ms and 82%, in one run.
- On the EPYC, two of the three rushes saved about a tenth less than the better two before. A shorter queue leaves less to batch, but we
  did not check that this is why.
- Saved check-ins there still take over 200 ms at the p99. The rule for a backed-up group is still all or nothing, at 150 ms.
- A thread now refuses after 30 ms of lag where it waited for 100 without a break. A steady 55,000 a second on the busy Xeon had 1% refused in
  one run of six, whose p99 was 127 ms. A build without the shortcut had 0.4% just before it. The old code had none in five, at other moments.

## Refusals below capacity

One EPYC run of the bars at `0b57c9d` left 22,936 check-ins unsaved with 100 jobs and 1,237 with a hot cohort, at 10,000 a second. We guessed that the
new rule was refusing the burst that follows a pause, and let a thread be over its target for 100 ms first, as PIE does. That is `2619c96`, removed in the commit
after it. On another EPYC, in turn:

| | 100 jobs: CPU over 20 jobs | Not saved | Overload: refusals' p99, ms |
|---|---|---|---|
| `0b57c9d` | 1.13, 1.23, 1.08 | 0, 0, 0 | 55, 55, 53 |
| With the allowance | 1.16, 1.14, 1.19 | 0, 0, 0 | 51, 69, 52 |

The fault did not recur, so this says only that the allowance does little harm. Our script for pausing the front on the Xeon mostly missed the load, and showed nothing.
The cause is still unknown. The bad run's pairs ranged from 0.76 to 2.07, so its machine may have been unsteady.
