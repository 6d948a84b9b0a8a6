# Overload that ends with its cause

**Problem.** After a surge of five seconds, a relay never again served the load that it had served before. Refused phones came back within seconds, and it spent its time refusing them. A freeze of 600 ms also made it refuse hundreds.

**The collapse is gone, but a large backlog still takes too long to work off.** Steps 1 and 2 were replaced by [a third design](#never-refuse-a-handshake). [The manual](../docs/benchmarks.md#overload) has the commands.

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
- That did not end it either: receipts still stop for about seven seconds after the surge begins, and then swing. The likely cause is that a view is admitted 0.8 s before its upload shows in the backlog, and the backlog then has 0.6 s of patience, and more if commits are slow. By then several seconds of work are inside. This was not confirmed.
- At first any 503 to a first read held up accepting. A stranger might have provoked those, so now only a relay's own shedding does.

## Never refuse a handshake

That was the simpler design which I had passed over, for fear that at a small excess every phone would wait for seconds. A short kernel's queue bounds that wait.

- A thread accepts 64 connections, and no more until all its others have had their turn. Nothing is closed after its hello.
- Once the kernel's queue has stood for half a second, it is cut to 128 for each thread.
- There was one more cause. At the cap on connections, new ones pushed out those that had been silent longest, which are the phones that are about to upload. Accepting now waits while seven eighths of the cap are callers that have made a request, and are under 4 s old.

[Another page](the-bars-as-last-measured.md#overload) has the runs. The parts were not timed alone. One core that is offered 20,000 a second saves 1,380 to 1,640, where after step 2 it saved about 450 of 10,000. Its relay holds 38 MB, where it held 187.
An earlier series offered 25,000, and saved about 1,130, 1,480 and 1,430.

**The cost.** Slow receipts keep callers in that window, even [during an offer's minute](bug-u4b-shedding-thinned-an-offers-crowd.md). So an operator can slow a relay's intake to 7,168 a second, or 2,187 if it has only 20,000 files, and no further. That is by arithmetic.

## What to try next

Receipts still dip for a second of the surge, and stay a quarter low for some seconds after it. The window is the likely cause: at 2,400 a second it holds 3.6 s of work, and these phones give up after 2.8. It could follow the rate of receipts.
To work off this surge in 30 s also takes about 4,500 receipts a second from one core, which needs [a cheaper check-in](a-lean-edge.md#the-distance-to-the-limit).

**A smaller window did not help.** With 3,500 callers in place of 8,750, one core saved 948 a second during the surge against 923, and 94,628 in all against 98,539. Neither run recovered.
That is one pair, on a busy host, where a check-in cost a third more than usual. It would also let an operator slow a relay's intake further, so it was not kept.
No policy can meet this bar at today's cost. The surge leaves about 90,000 check-ins, and a core has about 1,000 a second to spare, so it needs 90 s.

**Goodput may have fallen when threads began to [accept 16 at a time](what-made-the-p99.md).** The one run since then on a fairly quiet host saved 1,208 a second during the surge, against 1,380 to 1,640 before.
The two were not run in turn.
