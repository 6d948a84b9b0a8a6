# Weeks, warehouses and bands

## The problem
A sum covered one range, so a quarter by weeks took thirteen commands. An export covered one job, and fetched all of it each time. The dashboard for Grafana had 18 panels, and none showed a result.

## Sums for each period
They call the one sum once for each period, with the releases that are not out, so there is no second estimator and a period has the same marks. A release cannot be split, so it counts where it starts.

The first version, in `6e780f4e`, left out a period whose releases were all lost, and refused a whole year if the job had been amended once. A gap now has a row, and a period has a sum for each question.

## The copy
These were weighed on paper, but for the third, which `6e780f4e` has.

| Option | Verdict |
|---|---|
| A cursor in the log | A release whose numbers come late would fall behind it, or hold up all later ones |
| One table for all jobs | Their columns differ |
| A file for each release, never rewritten | The folder is the only state. But an hourly release is `unmeasured` until its day is out, and a file that cron fetched in time stayed so for good |
| Rewrite the last few days | A new schema can mark any earlier release |
| Work out every release's marks on each run | That fetches and verifies every measuring release ever made: 8,760 a year for one hourly roll |
| **Keep a hash of what the marks rest on** | Chosen |

The hash covers the log's part of the marks, the entries of the measuring releases, the schemas and the program's version. Logged numbers never change, so an entry stands for them. It is not kept while a measuring release is awaited or was not served.
A run still walks the log's facts for every release, and fetches nothing for those that are current. A file is rewritten only if its bytes differ, so a warehouse reloads no more than it must.

## The band
Grafana fills between two series that it knows by name, so a band cannot follow a changing set of cohorts.

| Option | Verdict |
|---|---|
| One static dashboard, with a panel repeated for each job | Jobs have different columns and dimensions |
| The largest cohorts at the time of writing | A job with no release yet would have none |
| `topk(1, …)` | The line would change cohorts unnoticed |
| **A menu for each dimension, sorted by uploads** | Chosen |

The tests run its queries against a real Prometheus. No Grafana has drawn it.
