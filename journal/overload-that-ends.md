# Overload that ends with its cause

**Problem.** After a surge of five seconds, a relay never again served the load that it had served before. Refused phones came back within seconds, and it spent its time refusing them. A freeze of 600 ms also made it refuse hundreds.

**The freeze is mended. The two steps below mended the collapse only in part, and [its cause was found later](bugs/kd4-overload-passed-for-a-stall.md).** [The manual](../docs/benchmarks.md#overload) has the commands.

| Step | What changed |
|---|---|
| 1 | Each refusal holds up accepting for several times its cost, so the excess waits in the kernel. A gap of up to 1.5 s, and no longer 0.5 s, counts as a stall, after which nothing is refused for a while |
| 2 | While accepting is held up, the kernel's queue is 128 for each thread. A relay that is backed up refuses retries too, and not only views |

Each cell has three runs, in turn with the baseline. Phones give up on an attempt after 2 s. The parts of a step were not timed alone.

| | Baseline | Step 1 | Step 2 |
|---|---|---|---|
| Refused after a freeze of 1 s, at 3,000 a second on four cores | 1,836, 1,569, 2,035 | 0, 0, 0 | Not run |
| A storm on two cores: seconds from the outage's end to the last retry. The load ends after 20 | 41, 46, over 45; then 48, 42, 42 | 32, 38, 31 | 32, 35, 32 |
| One core at 1,575 a second, and 7,500 for 5 s: receipts a second, 35 to 45 s later | About 100 | 900 to 2,200 | Not run |
| One core at 1,000, and 10,000 for 5 s: receipts a second during the surge | 70, 63, 65 | Not run | 421, 508, 441 |
| The same: saved, of about 97,000 | 6,622, 6,467, 5,989 | Not run | 41,128, 40,553, 55,057 |

With either step the storm's attempts began 1.4 to 2.8 s late at the p99, most likely since phones that wait to connect use up the generator's files. So those servers were spared part of it.

## Wrong guesses

- I took the cost of refusing for the whole cause. After step 1, receipts still stopped for seconds at a time. By arithmetic, a kernel's queue of 4,096 that is emptied slowly outlasts a phone's patience, and so does a front's queue of 16,384 retries. Hence step 2.
- That did not end it either: receipts still stop for about seven seconds after the surge begins, and then swing. The likely cause is that a view is admitted 0.8 s before its upload shows in the backlog, and the backlog then has 0.6 s of patience, and more if commits are slow. By then several seconds of work are inside. That guess was wrong too.
- At first any 503 to a first read held up accepting. A stranger might have provoked those, so now only a relay's own shedding does.

## What we meant to try next

Count admitted views against the backlog, at the rate at which receipts have lately come. Drop an upload whose phone has gone before it is forwarded. Neither may refuse a view [during an offer's minute](bugs/u4b-shedding-thinned-an-offers-crowd.md).
To work off this surge in 30 s also takes 2,500 receipts a second from one core, which needs [a cheaper check-in](an-honest-benchmark.md#the-distance-to-the-limit).

Never to refuse, and only to accept slowly, would be simpler. It was not built, since at a small excess every phone would wait for seconds, where now a few are told at once to go elsewhere.
