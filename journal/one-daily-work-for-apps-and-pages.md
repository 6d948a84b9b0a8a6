# One daily work for apps and pages

**The problem.** Apps and pages shared a timetable, but each drove it with code of its own, because an app blocks and a page cannot. The page's copy had no shared run, forgot no run that had no network,
and let `fetchTokens` follow an upload. Its tasks also kept the one Web Lock across their requests. An independent test found eight bugs in those two decisions, among them lost events and an upload after an opt-out.

## One driver

| Option | |
|---|---|
| Add the missing rules to the copy | The next rule would be missed in the same way. Not built |
| One hand-written state machine | A run has loops within loops, and two things at once in a shared run. Each would be a state. Not built |
| Block the worker on `Atomics.wait` while the page fetches | It needs memory that is shared between threads, so every site would have to isolate its origin. Not built |
| **`async` functions over a trait, `Device`** | Chosen. The compiler writes the state machine. An app's futures block and are never pending, so it needs no executor. A page polls once for each step |

The apps' code moved with no change to its rules, so the SDK's simulated lives now test what pages run too. One thing differs: the check-in is barred around a batch of requests to the issuer, and no longer around each.

Failing over stays with each platform's HTTPS, since what can be known differs. Kotlin and Python know whether they have connected, and a page does not.

## Rows during a task

The lock was held so that no row's write could show in the time of a request.

| Option | |
|---|---|
| Other tabs hand their rows to the task's tab, which writes them every 12 s, as an app does | Tabs close far more often than apps are killed, and the task's tab may be frozen. Not built |
| A second store for rows, which the next turn takes in | A second format that holds domains, and that each withdrawal must wipe. `flush` could not report a full store. Not built |
| **Write the state as ever, and have the task read it again** | Chosen. It is what happens in an app, whose other threads use the phone between two steps |

A task goes on only if nothing but the state has been written since its last step. After any other write, such as an opt-out or another task's timetable, its phone is opened again, which is a crash that it survives already.
We guessed that tabs of the earlier version would fall on the safe side. [They did not](bugs/fc4-fc5-tabs-of-the-earlier-package.md), and are now shut out.

Waiting for the lock and reading again take a fixed second, before each batch of requests but the first. The table is from when the first waited too.

| In Chromium, on four shared cores | Before | After |
|---|---|---|
| A row and its flush, 7 times | 14 to 25 ms | 15 to 18 ms |
| The same from two tabs in turn, 6 times | 234 to 248 ms | 232 to 249 ms |
| 900 rows, once | 98 ms | 105 ms |
| A check-in with one job, 3 times | 1.8 to 1.9 s | 4.1 to 5.1 s |
| An opt-out, once | 281 ms | 500 ms |
| The npm file | 765 KB | 786 KB |

## Frozen tabs

Each write checks the version that it replaces, and is done again if that has changed. So the lock only saves work, and can be taken from a holder that does not answer. A second lock keeps tasks apart, and nothing else waits for it.

**A wrong guess.** A write first read its new version back in the same transaction. With full storage, Chromium then failed that read with `Backend aborted error` in one run of two, which hid the `QuotaExceededError`. The version is now worked out.
