# The phone SDK

**The problem.** `phone` does no I/O, which suits a simulator and not an app. An app's engineer would have had to get
atomic files, locking and retries right, in two languages.

**Who owns what.** Storage could have been a callback, like HTTPS. But its contract (atomic, and durable on return) is
what keeps a phone from sending counts twice, and a mistake in it shows only after a power cut. So the SDK owns the
files and locks its folder. HTTPS stays with the app, which has its own proxies and pinning, and since only signed
bytes change a phone's mind, a mistake there can delay an upload but not miscount it.

**Blocking calls.** UniFFI has async calls, but a check-in runs in a background task that may block anyway. The phone's
lock is released around each request, so a warning or an opt-out does not wait for the network. A test opts out from
inside the HTTPS callback.

**The record of what was sent.** Three places were considered.

| Where | Why not |
|---|---|
| The SDK works it out from the warnings | A second copy of the counting rules, which could differ from the first |
| The whole history in the phone's state file | Exact, but 30 days of it would be rewritten at every warning |
| Beside the pending upload, copied to a history file before each send | Chosen |

It is read back from the packed record with the aggregator's own reader, so it shows counts after their caps. It is
committed with the upload, so no crash lets bytes leave that the history lacks. The cost is that 30 days of a phone's
counts stay on it in the clear, until an opt-out. Simulated phones keep none of it.

**Later changes.** At first Kotlin and Swift were only generated, every app wrote its own HTTPS, and recording blocked and threw. See
[sdk-recording.md](sdk-recording.md), [sdk-daily-work.md](sdk-daily-work.md), [sdk-typed-calls.md](sdk-typed-calls.md) and [sdk-size.md](sdk-size.md) for what replaced that.

**Checking columns.** The first SDK took any columns. Its own documented example left out `link_category`, so the README's job,
which filters on that column, ignored it, while the check-in said `saved`. A misspelt column did the same. No server can notice
this, because no server sees a phone's rows, so the SDK now takes the schema and refuses the row. Refusing only unknown columns and
values would not have caught the example, whose fault was a missing column. So every column is required unless the schema marks it
optional. The schema moved from `query` to `phone`, to keep the SQL parser out of apps.

**How late warnings are.** The manual said "up to a day". With one check-in at a uniformly random moment of each UTC day, a warning
waits for today's moment if that is still to come, and otherwise for tomorrow's. That gives a mean of 14 hours, and one warning in six
waits more than a day. A test in `schedule.rs` measures the manual's figures from the SDK's own schedule.
