# Following the manual

A reader who had written none of it typed in each guide's commands, with the release programs of `734a743d`. They ran on two cores of a Xeon, which other work kept at a load of 110 to 180.

## What was wrong
| Where | What the reader met | Now |
|---|---|---|
| Getting started | After `make demo`, it asked for a release build of 34 processor minutes | It uses the demo's programs |
| Jobs | The trial's output had even intervals, where real ones are lopsided. `sample.csv` was not said to be one's own | Both are mended |
| Rollouts | The last command fails if it is typed with the others | It says when |
| Teams | The example amends a job that no page had created, and the refusal said that `tally job create` would be refused | Both are mended |
| The SDK | It promised an empty upload only if no job had begun. A new phone skips every job for a day | It says so |
| The sandbox | The guide's own job showed no row, since it reads actions and the guide did not call `testSettleWarnings()` | The guide and the sandbox both say so |
| A second sandbox | **A new phone was told `day-used`.** The device's vault had kept the last sandbox's day, which leaps up to 28 days ahead, and would hold for a real deployment too | A sandbox's phone uses no vault. It has no tokens to recover |
| Operations | The runbook was the unnamed end of another page. Of 35 alerts, 15 lacked a symptom or numbered steps | It is a page of its own |
| Installing | Nothing on installing from git. The package's documents linked to files that it lacked, 65 times | It holds all that links lead to from the README, and its test checks them |
| The threat model | Fronts could still "import settings from 0.1" | That is gone |

The runbook's steps worked as written for no build, no relay, no front, no issuer, two witnesses down, and two nodes down with one lost for good. `tally status` passed within 2 s of each repair.
Its other alerts, the units of systemd, the console's pages and the SDKs other than Python's were not tried.

The quick start ran outside the checkout, from the unpacked Debian package and after `cargo install` from a `file://` URL. With the latter, the demo ran too, and a phone checked in.

`tools/check-docs` now fails CI on a broken link, a page in no index, or a bug's id in the manual.

## Files as people save them
Each sample was written again with other encodings, line ends, delimiters, quotes and stray text. None was misread in silence.

| Sample | Variants | The same result | Refused, with the cause | Another result, and rightly |
|---|---|---|---|---|
| Events in CSV | 56 | 42 | 8 | 6, in which a phone's name was changed or left out |
| A job in SQL | 23 | 21 | 2 | |
| A topology | 26 | 12 | 14, of which 8 had a name that is not allowed | |
| A schema | 18 | 15 | 3 | |

## How long each command took
These are seconds, with the servers on the same two cores, and often a compiler too. A range is that of three runs, and a single figure is one run. The load was 88 to 180, so small differences mean nothing.

| Needs no servers | |
|---|---|
| `job try`, on 40 million simulated phones | 2.3 by sender, and 4.5 by model and region |
| `job try --events` | 0.12 for four rows, and 3.2 for two million |
| `job plan`; `init` | 0.32; 0.64 |

| | With 1 job | With 199 |
|---|---|---|
| `job create` | 0.82 | 0.52 |
| `job plan`, against the deployment | 0.63 to 0.71 | **1.38 to 1.49** |
| `job list`, `job show`, `status`, `budget`, `alerts`, `config show` | 0.11 to 0.26 | 0.05 to 0.09 |
| `release list` | 0.22 to 0.27 | 0.16 |
| `audit` | 0.25 to 0.34 | 0.22 to 0.24 |
| `/api/jobs`, `/api/jobs/JOB`, `/api/budget`, `/api/alerts`, `/api/metrics`, `/api/health`, `/api/transparency` | 0.03 to 0.09 | 0.02 to 0.05 |

Publishing a build or model, each step of a rollout, `team set`, `token create`, `config apply`, `monitoring` and `machine lost` took under 0.5 s, and `machine replace` 1.1.
From Python, a fetch of tokens took 6.2 s and a check-in 3.6, most of it the SDK's deliberate pauses.

| | 27 days: 108 releases of one job, and 15 jobs | One release of 28,072 cohorts |
|---|---|---|
| `release get` | 0.30 to 0.37 | 0.43 to 0.59 |
| `release sum` | 1.22 to 1.35 | 0.60 to 0.91 |
| `release export` | 1.26 to 1.40, as CSV | 0.36 to 0.42, as Parquet |
| `/api/jobs/JOB/releases`, and one release | 0.05 to 0.06 for the list | 0.24 to 0.29, for 15 MB |
| `/api/jobs/JOB/sum` | 0.54 to 0.58 | 0.12 to 0.14, by one column |
| `/api/jobs/JOB/export/csv` | 0.39 to 0.52 | 0.38 to 0.50 |
| `/api/metrics` | 0.06 to 0.08 | 0.04 to 0.07 |
| `alerts`; `/api/alerts` | 1.04 to 1.37; 0.04 to 0.05 | |
| `rollout show`; `/api/rollouts/JOB` | 1.18 to 1.41; 0.24 to 0.29 | |
| `audit` | 0.39 to 0.55 | |
| `release sync` | **16.0 and 15.3 for the first 837 files**, and 2.7 with nothing new | |

The first `release sync` is the slowest. It used only 3.4 s of CPU, and verifies one release at a time, so it mostly waited for the starved cores. A sixth of its CPU converts each job's epsilon to ρ again for every release.
It runs from cron, and was left as it is.
