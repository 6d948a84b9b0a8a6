# Nobody asks for a release

**Problem.** The design let engineers ask for ranges, with an accountant to refuse those that overlap too much.
That needs a request path into the measured code, a rule for requests that race at several fronts, and shares
reserved so that one engineer cannot starve the daily release. Yet every release in every workload is simply "the
next window".

**Choice.** A job's entry fixes all its releases: each kind tiles the job's slots, and the shares add up to at
most 1. An aggregator drafts only what the schedule names, so overlapping requests (A19) cannot be made. An
engineer's request only reads the blob store. The accountant stays, in `Catalog`, because the operator can log
any `release` entry he likes; all that he gains is that a real release becomes unaffordable.

**Cost.** A range that was not planned cannot be released later. Summing released windows gives it, with more
noise. This was decided by reasoning; nothing was measured.

## The delay, as measured

- An upload waits for its period, an hour of grace, and the witnesses' next signature. On a local cluster with no uploads and its clock at normal speed, releases were readable 283 s after the grace ended (one run, at `8921402`). So the longest delay is **7 h 5 min** for six-hourly releases and **2 h 5 min** for hourly ones.
