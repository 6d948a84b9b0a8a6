# The work that CI refused

CI refused `d3afcc8b` for one test of the issuer, which failed now and then (IS1). Its tree survived and its commits did not, so it is one commit in main's history, `c03b216c`.
Pages that name `4c3382bc`, `734a743d` or `b229b03a` speak of states of that work.

No features were wanted at that time, so we compared its commands, options, routes and pages with those of `7b0cf15e`.

| New in it | What became of it |
|---|---|
| A link from two models' counts to a prepared job, `#/new?by-model=` | Taken out. Its code is in `c03b216c`. The warning beside it stays, since the page called such a comparison usable |
| `tally audit --test-clock` | Kept. The demo tells its user to audit a log whose clock is not the real one, and the audit judges a checkpoint's age |
| `readers` in a job's report | Kept. `tally job show` misstated who may read (J48) |
| `less` in a question | Kept. It mends the comparison of two columns (AN96) |
| Metrics for each hop, and the runbook | Kept. They are no command, route, option or page of the console |
| Routes | None is new. The ledger's have moved between files |

It left two bugs that it had found open, SR1 and SR2, and both are among the known issues.
