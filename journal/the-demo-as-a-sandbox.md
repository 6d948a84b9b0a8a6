# The demo as a sandbox

**The problem.** The demo told its story and stopped its phones. A job made in its console said "29 hours" and never gave a number, 15 of the 20 example jobs did not compile
against its small schema, and its charts had one day in them.

## Making a few phones worth reading
A real job is tuned for 40 million phones, and withholds cohorts of under 150 to 1,800. Two cores manage about a thousand simulated check-ins a second, servers included.

| Option | Verdict |
|---|---|
| Multiply the numbers in the console | The noise would be multiplied too, and what was withheld would stay withheld |
| Have fronts shrink the noise and thresholds of a demo's jobs | Production code for the demo's sake, and the logged job would not be the one that was typed |
| Skip TLS and tokens, to run more phones | It would no longer show the default deployment, and a hundredfold would still be missing |
| Make events common | Chosen. About 75% of phones are warned each day in place of 2%, so 12,000 phones weigh as much as 450,000 |

Common events wear out the meter: a job's default noise pays for about six answers in 28 days. So each phone's meter is emptied each day.
At first a phone lived each day as a fresh copy of itself. That also threw away the events which wait for their day to end, so a job by `event_date` counted 5,183 of 9,600 links.
The demo says both things, in the terminal and on every page of the console.

Our first try kept the schema's 250 regions. The largest cohort had 571 ± 42 warnings in six hours, and 246 regions were withheld. The phones now live in twelve.
The console also folds a long list of withheld values into one line, which real jobs needed as much.

With 15,000 phones, all 23 example jobs were admitted together and made their releases. In the latest release of each, 16 had numbers and five had every cohort withheld.
The other two are weekly, and we did not read them. The five all release every hour or every six hours.

**The demo's own jobs** would use up the budget that the user's jobs need. They have a threshold and a delta that real phones refuse, and admission counts no such job against the others.
We first gave the job on domains a threshold of 10, and every job in the editor was then refused for lack of room: the aggregators' limit on rows is worked out for all jobs
together, at 40 million phones. Its threshold is now 40.

## The clock
The phones still drive it, as [before](demo.md). The story moves three hours at a time, since each move waits up to a quarter of a second for the relay to see it. Afterwards it
moves an hour at a time, because the user's job may be hourly. A day is stretched to a minute, except while some job has had under three releases.

Each jump used to run on for 40 minutes, so that the ledger noticed it soon. That made `tally status` call releases overdue, and two minutes are enough.

## Measurements
Release build, pinned to two cores of a machine whose other work had a load of 35 to 70. One run each.

| | 15,000 phones | 12,000 phones |
|---|---|---|
| The story, with four days | 72 s | 66 s |
| From creating a daily job in the browser to its first point | 45 s | 40 s |

A new daily job waits for midnight, a day and an hour, and these jobs were created early in a day, which is nearly the worst case. Two cores now get 12,000 phones, to leave some margin. The first run went on for 31 simulated days in 15 minutes,
through a renewal of the jobs and a new run of tokens, and lost no release. The phones' process stayed at 120 MB, and the cluster's folder grew to 470 MB.

Another run, with 600 phones, went on for 60 simulated days, which is longer than any endorsement lasts. Early in it we paused the front and the relay for 12 s each, and then killed a witness,
a ledger replica and an aggregator for good. The phones carried on, and all 301 releases of the charted job that were due came out. That run did not compare the totals with the truth.
