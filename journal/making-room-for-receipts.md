# Making room for receipts

**Problem.** Four cores save more check-ins than they can answer within 100 ms. [A slot's end](the-end-of-a-slot.md) made the worst seconds, and a calm second left little room.

All figures are from `tally bench --mode direct` on virtual EPYCs, two trials at a time on separate cores, with switches in one build. Every release was right.
**The machines differed more than most switches did**: the same code took 410 µs for a check-in on the first, and 520 on the second, whose host was busy.

## The first two machines were simply full

We chose their rates beforehand, 10,000 and 8,500 a second, and both left no core idle. So those trials (`20175b9f`, `f82d4e5f`) show only what happens at saturation.

| In a calm second, at saturation | p50 and p99, ms | Of a batch, at its node |
|---|---|---|
| First machine, no change, twice | 181, 606; 110, 233 | 34, 166; 27, 85 |
| The issuer under `SCHED_IDLE` | 67, 115 | 15, 40 |
| The relay's serving threads at a niceness of 5, and the issuer at 19 | 80, 209 | 16, 48 |
| Second machine, no change, twice | 239, 475; 315, 741 | 48, 182; 72, 328 |
| The issuer under `SCHED_IDLE`, whose own p99 was then over 5 s | 181, 557 | 32, 115 |
| A niceness of 5, and of 15, twice | 340, 803; 153, 324 | 37, 258; 28, 77 |

- **Priorities move the queue, and do not shorten it.** A nicer relay keeps the nodes quick, and its own threads then wait.
- **An idle issuer is no answer.** It gains by not doing its work.
- **The worst tenths of a second** had the hosts at 0.8 to 1.2 cores, in place of 0.2, as a checkpoint was stored. The enclaves had 1.0 to 1.4, in place of 0.6.

## A check-in's budget

On the third machine, a first trial set the rate so that the cores were about 82% busy: 7,000 to 7,400 a second (`27b4f127`). These are ms, with no switch on and slots of 5 s.

| Step | p50 | p99 |
|---|---|---|
| The handshake and the view: three of the relay's rounds | 15 | 35 |
| The upload's two rounds and its linger, by subtraction | 19 | |
| To the front and back, by subtraction | 4 | |
| The enclave opens the batch | 8 | 22 |
| Two stores sync it, and three keepers its end | 3 | 12 |
| **A check-in** | **54** | **102** |

## Eleven switches

Single pairs had told us nothing, so we ran 24 trials of 6 s, in a folded Plackett-Burman design. Each trial ran beside its opposite. We take a change of under 6% in the p99 to be within the noise.

| Switch alone | p50 | p99 | CPU | Kept |
|---|---|---|---|---|
| **The relay's rounds last 3 ms, in place of 5** | -13% | -10% | +0.8% | Yes |
| **New connections end their thread's nap** | -5% | -4% | -2.3% | Yes |
| **A thread naps only while its events are dense**, which a front's bundles are not | -6% | -3% | -0.2% | Yes |
| A batch is opened in up to three parts (`c159c72c`) | -5% | -1% | +0.1% | No. Each part would be a section to count |
| Time slices of 0.1 ms for hosts, the front, witnesses and bundles | -3% | -6% | -0.5% | Not yet. It needs a raw system call |
| Slices of 30 ms for the issuer | -1% | -5% | 0 | Likewise |
| Slices of 8 ms for the relay's serving threads | 0 | -2% | -1.2% | No |
| Receipts end a nap | -3% | +3% | +0.2% | No |
| The issuer's rounds last 20 ms, in place of 50 | +3% | +2% | +1.8% | No |
| The issuer at a niceness of 10 | -1% | +4% | +1.6% | No |
| The relay's serving threads at a niceness of 3 | +1% | +6% | +0.3% | No |

We left the linger alone. It is the largest wait, but it sets the crowd that an upload is shuffled with.

## A count's pace

The earlier niceness covered only the enclave's scan. It left out the rebuilding of ids, which ran on four threads at once, and all the hosts' part, which is about a third of a count.

| Option | Verdict |
|---|---|
| `SCHED_IDLE` for the enclave's part, on a new thread for each request (`20175b9f`) | It misses the hosts' part, and a starved thread may hold a lock that uploads need. It puts `unsafe` code in the measured binary |
| The same for the store's files | Not built. A starved thread inside the file system's journal would hold up every batch's sync |
| Fixed rests | They slow a count on a machine that has cores to spare |
| **After each step, rest until the cores have been idle for as long as it took** | Chosen. It covers the hosts and the enclave alike, and rests only between steps |

A rest is at most three times its step, so a count ends under any load. There is none while no uploads are coming, nor in a count's first megabyte. While it has to rest, a count stores one file at a time. Ids are always rebuilt one chunk at a time.

These are single trials of `--rate 7100 --seconds 20 --hour-s 5 --ids 1500000` on the third machine. *Tuned* has the shorter rounds, the waking, and both kinds of slice.

| | p50, ms | p99 | Worst second | Refused |
|---|---|---|---|---|
| No rests, and no bursts ridden out | 56 | 125 | 157 | 55 |
| Both | 54 | 102 | 130 | 0 |
| Tuned, with no rests | 43 | 142 | 199 | 0 |
| Tuned, with rests | 42 | 74 | 104 | 0 |
| The same, with the ledger at a niceness of 5 | 43 | 90 | 167 | 0 |
| Tuned, with `SCHED_IDLE` in the enclave in place of its rests | 42 | 71 | 97 | 0 |

## Riding out a burst

A serving thread began to refuse at a wait of 30 ms. It now bears waits of up to 80 ms for 400 ms, and earns that back in 1.6 s with no queue. Lasting overload so gets it once.

**Our first form was wrong** (`b849e8b6`). It froze the valve's bias during the burst. A thread with no bias counts as keeping up, so its gaps passed for stalls, and [each stall excuses more work](bugs/kd4-overload-passed-for-a-stall.md).
We take that to be why one saturated trial had a median of 1,794 ms, against 330 beside it, though it paced its counts too. Now the bias grows as before, and only the refusals wait.

## Lists and slow reads

A store's lists shared sixteen threads with its reads. With slow reads a refill took them all, a sealer's list timed out, and receipts stopped for seconds. Lists now have threads of their own.

## All together

These are single trials of `909fe6f5` on a fourth machine. The first two ran side by side, and so did the rest.

| Trial | Result |
|---|---|
| The headline's 120 s with ten million ids, at 7,600 a second | p50 45 ms, **p99 137**, none refused, 415 µs each. A usual second's p99 was 70 |
| The same at 8,600 | p50 57, **p99 285**, none refused, 422 µs |
| A node is killed, at 6,400 a second | p99 93, none refused. The kill's own second had 60 |
| A retry storm on two cores | It cleared 18 s after the outage, while the load went on |
| The relay is frozen for a second | None refused |
| A tenfold surge | Not measured: we stopped it too soon |

**The aim is still missed.** At 415 µs, four cores are full at 9,600 a second. And at 7,600 two stalls decide the p99: those at the 50th and the 90th second, of nearly 300 ms each.
Only three other seconds passed 120 ms, as slots ended too. The other trial had two of 500 to 600 ms, at other times. We have not traced them. The ledger's rounds, drafts, the loading of partials and the deleting of segments are all still unpaced.

## The headline, five times

We ran `4c3382bc` and `259f7c71` in turn, the older first, on a fifth machine: a virtual EPYC of 32 cores without AVX-512. Two trials ran side by side, on 16 cores each, and swapped halves in every other run.

```sh
timeout 350 taskset -c CORES tally bench --mode direct --json --server-cores 4 --rate RATE --seconds 120 --hour-s 10 --ids 10000000
```

In each trial that ended, nobody was refused or left unanswered, and every release was right, with 138 exact numbers. `stolen` was under 0.001 for `4c3382bc`, and the older commit does not report it.

| Commit | Rate | Run | p50, ms | p99 | Worst second | A fetch's p99 | CPU, µs | Relay | Nodes | Issuer | Witnesses | Ledger | Front |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `4c3382bc` | 6,400 | 1 | 39.4 | 93.2 | 204 | 207 | 404 | 185 | 131 | 47 | 20 | 11 | 10 |
| | | 2 | 40.2 | 76.8 | 171 | 209 | 407 | 189 | 128 | 48 | 21 | 11 | 10 |
| | | 3 | 40.2 | 91.6 | 208 | 208 | 411 | 192 | 129 | 48 | 21 | 12 | 10 |
| | | 4 | 41.0 | **106.5** | 261 | 213 | 418 | 193 | 132 | 49 | 21 | 12 | 11 |
| | | 5 | 41.5 | 94.2 | 194 | 211 | 425 | 197 | 133 | 51 | 22 | 12 | 11 |
| | 5,200 | 1 | 39.9 | 89.6 | 245 | 202 | 433 | 190 | 146 | 49 | 23 | 14 | 11 |
| | | 2 | 40.7 | 79.9 | 193 | 207 | 442 | 199 | 143 | 51 | 24 | 15 | 11 |
| | | 3 | 39.9 | 76.3 | 192 | 201 | 430 | 193 | 139 | 50 | 23 | 14 | 11 |
| | | 4 | 41.5 | 87.0 | 197 | 208 | 455 | 204 | 148 | 52 | 24 | 15 | 12 |
| | | 5 | 41.2 | 87.6 | 203 | 207 | 448 | 200 | 146 | 52 | 24 | 15 | 12 |
| `259f7c71` | 4,000 | 1 | 52.5 | 79.4 | 125 | 59 | 641 | 279 | 160 | 92 | 65 | 30 | 13 |
| | | 3 | 52.2 | 79.9 | 106 | 60 | 642 | 280 | 158 | 91 | 66 | 30 | 13 |
| | 3,200 | 1 | 53.5 | 82.9 | 118 | 57 | 665 | 277 | 169 | 95 | 74 | 37 | 14 |
| | | 3 | 53.8 | 82.4 | 101 | 57 | 673 | 282 | 168 | 96 | 75 | 38 | 14 |

**Run 2 of `259f7c71` gave no result at either rate.** Our limit of 350 s was too tight for it: its other runs took 339 and 343 s, and during this one the machine's cores waited 52 s in all for their host, against 1.5 s at most in any other. We did not repeat it, so that commit has two runs and not three.

- **The headline is 1,600 for each core, with no room to spare.** One run of five failed, and three more were over 90 ms.
- **We guessed the older commit's rates too low.** It held 4,000 with 20 ms to spare, so 6,400 over 4,000 is not the gain in capacity. At 641 µs its four cores would be full at about 6,200, and the newer one's, at 411, at about 9,700.
- **The worst seconds are slower than the older commit's**, about 200 ms against 110, and hardly quicker at 5,200 than at 6,400. The cores were only about 57% and 66% busy. We did not run both commits at one rate, so we cannot say how much of that is the load.
- **A token's fetch is slower too**, at a p99 of about 207 ms against 58. It may take a second.

The manual used to quote two shorter trials of `37edc80f` on a quicker machine, with `--rate 10000 --seconds 30 --hour-s 10 --ids 2500000`: a p99 of 146 ms at 359 µs, and 171 ms at 344 µs with `--days-per-token 32`. No full trial has come near that.

## Overload, three times

These are [the manual's commands](../docs/benchmarks.md#overload) at `4c3382bc`, on the same machine. Three ran side by side, on ten cores each. None was left unanswered, and every release was right.

| | Three runs |
|---|---|
| A tenfold surge at 1,000 a second on one core: goodput | 190%, 173%, 188% |
| Seconds from its end until the p99 held again (`recovery_s`) | 30, 32, 30 |
| Seconds until receipts were back under 900 a second (`saved_by_s`) | 21, 22, 21 |
| The most that the relay held, MB | 35, 35, 35 |
| A storm on two cores: seconds until the last retry was saved. The load ends after 20 | 17.3, 15.4, 18.3 |
| How late its attempts began at the p99, ms | 6.4, 6.2, 6.9 |

Goodput is over 100% because 1,000 is less than that core can save: it worked the backlog off at about 2,800 a second. So this surge is ten times the given rate, and about six times the headline's.
In the third storm, receipts all but stopped again for the second second after the outage. We have not traced that. [Earlier runs](one-loop-for-many-connections.md#overload) were slower on both bars, on another machine.
