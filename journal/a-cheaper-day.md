# A cheaper day

**The problem.** With 20 jobs, a day cost a phone 2.4 s of processor and 7.2 MB of writes. The aim was half of each. Of that, 0.64 s and 3.2 MB went on a fetch of tokens that made no request.
To ask the phone whether a token was due, the SDK took its lock. A write of warnings may hold that, so the wait had a fixed time, two probes of the disk and a padded state. The fetch then wrote the state again.

| Option | | |
|---|---|---|
| Skip only that last write | It saves a quarter of the fetch | Not built |
| Take the lock with no fixed time | A check-in can follow in the same run, and its first request would show the wait (P7) | Not built |
| **Keep the answer outside the lock** | It is noted at the opening and after each step, for today and tomorrow. With no note, the fetch runs in full | Chosen |
| Shorten the check-in's fixed times | Each would lose its margin over its worst case | Not built |

From Python, three times each, by `process_time` and `/proc/self/io`:

| A fetch with nothing due | Processor | Written | Took |
|---|---|---|---|
| In full, as `fetchTokens` still does it | 0.59 s | 3,153,968 B | 1.31 to 1.32 s |
| In the daily work | 0.5 to 0.7 ms | 60 B | under 1 ms |

**The aim is missed.** By subtraction, a day now costs about 1.8 s and 4.0 MB: 25% and 44% less. The check-in was not changed, or measured again.
