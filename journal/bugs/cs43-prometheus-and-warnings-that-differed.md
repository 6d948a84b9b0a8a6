# CS43 to CS45: Prometheus, sums and exports differed from the rest

**Found** as leads by an independent reading of `aff0fa36`. Each was then shown on real servers, by its test.

| | It showed as | Cause | Fix | Test |
|---|---|---|---|---|
| CS43 | One job's unusable list of names failed all of `/api/metrics` | Its error ended the page | That job is passed over, unless the ledger is only out of reach | `one_jobs_unusable_list_`. It has a list that cannot be decoded, and not a lost one |
| CS44 | Prometheus kept a release that the API called `pending`, after the front's endorsers had changed | The page's cache came before the check | The check comes first | `a_genuine_release_that_lacks_one_fronts_endorsers_` |
| CS45 | `tally release sum` never warned that phones had held back, nor did an export unless its last release did | Only that release was checked | Both check each job, and each day on which the share is measured, newest first, until one is large | `phones_that_have_spent_a_job_s_budget_` |

**Cost.** For a job with bounds of its own whose share is measured, a sum or an export fetches about six more releases for each day.
