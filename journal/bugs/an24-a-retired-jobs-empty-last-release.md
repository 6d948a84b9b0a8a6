# AN24: a retired job's newest release was an empty one

**Found** by an independent test of `0a02a54c`. `tally release get` showed no rows, Prometheus had none, and a sum had that day's check-ins.

**Cause.** Tomorrow's offer had been logged with the job before it was retired, so that day is released, with every hour missed.

**Fix.** `get`, Prometheus and sums with no end pass over it. It is still charged and listed, since the log's rules are unchanged.

**Test.** `lacks::a_retired_job_ends_with_its_last_numbers`. **Cost:** one more request in `get`.
