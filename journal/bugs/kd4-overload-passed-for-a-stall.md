# KD4, JO9, JN8: overload passed for a stall

**Found by** the benchmark of a tenfold surge. [Two earlier steps](../overload-that-ends.md) had not ended it.

**How it showed.** Three seconds into the surge receipts stopped, for about ten seconds, and then swung. On a busy machine they stopped for twenty.

## The cause
We first timed each process. While there were no receipts, the front and the aggregators were idle, and the relay held up to 10,000 connections and used the core. So the queue was not behind the relay, as we had guessed, but inside it.

A throwaway build then counted what its thread decided. In a typical second it noted three stalls, asked no question of 2,500 new connections, and made 1,200 handshakes. **Every one of those had queued for over two seconds**, so its phone had gone.

A thread that has been given no work for 50 ms, or was not run, refuses nothing for twice as long. That is right after a freeze. But a relay that shares its core gets under half of it, and under overload it looks at new connections only once a round.
So each round passed for a stall, which let in the work that made the next round long. Silences of the next servers were excused in the same way, though that was rare here.

## The fix
1. Only a thread that was keeping up at its last look can have a stall.
2. A handshake that has queued for a second is dropped, and counts as shed. One true stall at the start of a surge could otherwise still let in several seconds of work. In the traced run this dropped none, so the gain below is the first change's.

The front and the issuer have the same code. Release builds of `ae1dd5fa` and of the fix ran in turn, three times, on a quiet EPYC. The four benchmarks ran side by side, on eight cores each, with [the manual's commands](../../docs/benchmarks.md#overload).

| | Before | After |
|---|---|---|
| Raft: goodput in the surge | 31%, 35%, 38% | 70%, 76%, 80% |
| Raft: seconds with under 100 receipts, of about 57 | 14, 11, 13 | 0, 0, 0 |
| Raft: saved, of about 97,000 | 36,047, 34,146, 36,007 | 48,799, 65,555, 59,159 |
| Nodes: goodput in the surge | 37%, 46%, 54% | 88%, 89%, 95% |
| Nodes: seconds with under 100 receipts | 10, 8, 6 | 0, 0, 0 |
| Nodes: saved | 53,463, 65,132, 67,799 | 62,668, 76,545, 66,868 |
| The relay's peak, MB | 171 to 186 | 89 to 95 |
| Refused after a freeze of a second | 0, 0, 0 | 0, 0, 0 |
| A storm on two cores: seconds until the last retry | 41, 34, 33 | 42, 32, 38 |

With three other cores for the relay, so that the group was the limit, neither core had a second without receipts. That was one run of each, with debug builds, at 500 a second on a busy machine. All were saved within 30 s of the surge.

**Cost.** A thread that is already behind when it is frozen refuses some of those who came meanwhile.

**Tests.** The three `kd4_` in `serving`. They count the thread's own CPU time, and so need no fast machine.

## What is not mended
The surge is still not worked off within the bar's 30 s. It leaves 45,000 phones, so that takes 2,500 receipts a second, and this core gave at most 2,000 once it had few to refuse. While it refuses, it gives 900 to 1,400, of which 1,000 go to new phones.
So with phones that retry every few seconds, the backlog can stand until the load falls. No promise bounds that delay, and the benchmarks list it as missed. The SDK waits far longer before it retries, which was not measured.

We tried to spend less on refusing, by a higher price for each refusal, and a longer queue in the kernel. Each cell is the uploads saved on Raft in three runs, five at a time.

| Price | Queue of 128 | 512 |
|---|---|---|
| As now | 56,344, 53,473, 54,526 | Not run |
| Three times | 61,911, 57,020, 56,527 | 65,824, 52,204, 59,404 |
| Eight times | 67,147, 58,867, 57,590 | 63,995, 61,784, 58,703 |

That is a tenth more at best, and no run cleared its backlog. It would also have phones wait to connect at a smaller excess, where now they are told at once. So it was not taken.

`bench::known_issue_kd4_*`, in `commands`, runs that benchmark and expects the bar to be missed.
