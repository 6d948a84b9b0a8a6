# A newcomer's first hour

**The question.** Can someone who has never seen Tally get an answer to a question of their own within five minutes of the build ending?
We followed the README in a fresh clone, opened other pages only where it pointed or to drive the console, and read no source until the trial was over.

Each time is from one run, on 32 cores that were shared with other work. The load average was 44 to 49 unless the table says otherwise.
A script typed and clicked, so the times leave out a person's reading.

| Step | Bar | Measured |
|---|---|---|
| `make release` | | 5 min 4 s, which was 29 minutes of processor time. Load 48 to 60 |
| From the end of the build to an answer from `tally job try` | 5 min | 13 s |
| `tally job try` on a question of our own | 30 s | 0.2 s |
| The same, on a CSV of 20,000 rows with a schema of our own | 30 s | 0.07 s |
| All 23 files of `examples/jobs/`, six at a time | All work | All worked, in 0.4 to 5.4 s each |
| `make demo`, until it prints its link | | About 77 s |
| From **Create job** to the first point on the chart | 1 min | 53 s, with the load rising to 84 |
| From the end of the build to that chart | 5 min | 3 min 8 s |
| `tools/build-sdk` | | 3 min 24 s, which was 6 minutes of processor time |
| Generating the Python calls, recording a warning and uploading | | 7 s |

The demo opened on four days of results. Both the terminal and the console said how its numbers were scaled.
Every command of the README that we ran did as written. We did not run those under "Check it".

## What stopped us, and what changed

- **The first upload from the SDK was empty.** The README's job starts at the next midnight UTC, and only a line in the middle of `tally job create`'s
  output showed it. That command now ends by saying when counting starts and when the first release is due. The README and the SDK's page say it too.
  So in this trial a warning was recorded and an upload was acknowledged, but the warning was never counted.
- **The example app dropped a warning in silence** if `warn` was its first task, because the phone had not been described. Both example apps now print their recording errors.
- **The SDK's page told a clone how to get the SDK only after the commands that need it**, and began from the Debian package's quick start.
- **The true count lay far outside the interval** in the README's first example: 648,693 ± 116 against 657,999. The output blamed "bounds" and "meters",
  and the README had defined neither by then. It now explains both there, with `max_groups_contributed`.
- **The console said that the new job's chart was 42 hours away**, when it was under a minute away. The demo's banner now says whose clock that is.
- **A running job showed "ε 4 spent, 0 left"** on its fourth day of 28, which read as broken. The page now says that this is the most that any one phone can have spent.
- **A CSV with a `user_id` column** had each row counted as a different phone. The report said so, and now also says to rename the column.
- `make test` stood beside `make demo` as if it were the second step. It is now under "Check it".

## What is left

- The chart met its bar by seven seconds. A daily job waits for the demo's next midnight and then for a whole day, so a busier machine can miss it.
- `tally release list` prints 140 rows for the README's job, and calls them all `open`, though none has begun.
- The console keeps the example's name when its SQL is replaced, so our first job went into the ledger under a name that did not fit it.
- The plan names a counter that we never wrote, such as `ignored_numerator`, without saying that it is the top of our rate.
- `tools/build-sdk` builds the Kotlin bindings even for someone who wants only Python.
- Nothing lets a developer see their own event counted in a real deployment before the next hour begins.
