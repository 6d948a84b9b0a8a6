# Jobs that last

**The problem.** A job ended after its days, and somebody had to remember to log the next. The schema was fixed when the deployment was made.

**Renewal.** Three designs were weighed on paper.

- *A job without an end*, whose budget refills. Phones, aggregators, the accountant and the auditor all assume a job has one budget, so this
  would have changed the measured crates and the promise.
- *A front logs the next job.* Fronts race each other, and keep nothing that they can rely on.
- **The ledger's planner logs it.** Chosen. Its plan depends only on the log and the directory, so a new leader needs nothing from the old
  one. A term is an ordinary job, so nothing that is trusted changed. One chart and one export follow from a name covering its jobs.

A term is logged a day ahead, when tomorrow's offer first needs it. Earlier would leave less time to replace the job, and would put a cost
in the public log that may never be spent.

If a job held its room only for the present term, another that starts next month could take it, and the renewal would be left out. So
admission checks a new job against the terms to come. That needs only the days on which some job starts, since a term replaces its like.

Terms meet at midnight, because an offer holds every job that touches its day. Otherwise one day in each term would carry the job twice.

An engineer can retire a job while its renewal is on its way into the log. Each term names the one before, and counts as retired if that is.

**The schema** went into the ledger's directory, which fronts already follow and give back after a loss. It is not a log entry, because
phones do not trust it: an app ships its own. It may only grow, so that every running job and installed app stays valid.
