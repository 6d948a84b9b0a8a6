# Recording without waiting

**The problem.** Recording a warning wrote and synced a file on the caller's thread, and threw if the row or the disk was bad. It also waited for any step of a
check-in, which takes up to three seconds. An app records from its main thread, and telemetry must never be what crashes it.

**Options** for the queue, weighed on paper.

| Option | Verdict |
|---|---|
| One worker thread that runs every call in order, as Glean's dispatcher does | Order is free, but a check-in would wait behind however many writes the user's warnings had caused. The operator can time that (P7) |
| A queue, whose thread writes whenever it can | The operator can send a link during a check-in. Its write then holds the phone's lock, and competes for the disk, between two requests that he sees |
| **A queue, whose thread is paused while the phone talks to a server** | Chosen. A check-in writes what is waiting in a fixed time before its first request, and nothing after |

The cost is that rows recorded during a check-in stay in memory until it ends, and are lost if the app is killed then. Only `flush` says that a row is saved.

That first write happens only on a phone that has recorded something. If its failure ended the check-in, a full disk would show who had seen a warning. So the
check-in carries on, and the rows stay in the queue for the next day. Turning domains on is different: it fails if that write does, because a link that was recorded
before the user agreed must lose its domain first.

**Errors.** Glean counts errors by kind and metric, sends the counts home with the data, and lets tests read them. We count them too, but cannot send them: a count of
refused warnings says that there was a warning. That leaves the app's tests as the only place where a mistake is seen, so the calls that read rows back throw if there
has been any error at all. A test need not remember to ask.

"Never throws" had a hole that the Rust side cannot close. The bindings throw when a string holds an unpaired surrogate, and a link comes from a stranger's message.
The generated calls replace such characters first.

**Measured** from Python: 500 warnings with random pauses, old and new in turn, on a machine with a load of 50 on 32 cores. Times are of one call, in milliseconds.
The old library also rewrote its whole file for each warning.

| Run | Old: median, p99, worst | New: median, p99, worst |
|---|---|---|
| 1 | 5.8, 14.9, 32 | 0.07, 1.1, 4.0 |
| 2 | 7.0, 20.3, 46 | 0.08, 1.6, 2.8 |
| 3 | 8.9, 20.6, 43 | 0.08, 0.6, 1.3 |

## A leak that the measurement found

In the first three runs of the new library, the worst call still took 34 to 36 ms, with no disk in it. It was the first call, which drew the warning's id. AWS-LC seeds its
generator on first use, and that is slow. The old library did the same, and it had a worse consequence: in a fresh process, the first random number after opening took
24, 35 and 50 ms if nothing had been recorded, and 0.1 ms after one warning. A check-in draws its first random number between the view and the upload. So the operator
could tell, from one check-in, whether that process had recorded anything. An app that records every scanned link gave away less, but P7 allows nothing.

The stopwatch test had missed it, because its phones recorded in one process and checked in from another, which was reused. Each phone now has a new process, and the warned
ones also record before each task and during each request. With 24 phones in each half, that failed at once: the pause before the first request to the issuer was 343 ms
for quiet phones and 288 ms for warned ones (z = −5.9). The SDK now draws one number when it opens, and counts ids up from it.

**What is left.** With 400 phones, the warned half then began to update its model 0.04 ms sooner (z = −4.7). The test records on the thread that it times, so we suspected warm caches.
Two runs of about 1,000 calls each agreed: recording to another folder, which had opted out, gave the same 0.025 ms (z = −5.5 and −7.5 against no recording; −0.3 and 1.6 against real recording).
That is the app's own work, which the SDK cannot hide, so quiet phones in the test now make the same calls to such a folder.

In one run of 400 phones after that, no pause before a request had a z beyond 2.1. The pause before a check-in *returns* was 0.04 ms longer for warned phones (z = 3.9). We take that to be the writer
starting as the check-in ends, and have not shown it. No request follows that moment in the daily work. The machine had a load of 40 to 55 on 32 cores throughout.
