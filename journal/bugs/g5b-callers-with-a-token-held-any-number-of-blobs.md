# G5b: callers with a token could have any number of blobs in flight

**How it showed.** It was found by reading. A short request to `/api/builds` or `/api/models` makes the front fetch a file of up to 64 MiB, and nothing limited how many did so at once.
The same held for a reader's requests for releases that were not in memory, for estimates of what was held back, and for jobs in SQL with long lists. A caller who hung up left his read of the disk running, and could start another.
Each request for the cluster's health, the schema or a retirement also took connections to the ledger.

**Cause.** The [quotas](g5-one-endorser-could-fill-the-log.md) bound what is kept, and a connection is charged only for its requests and answers. Nothing counted what a handler fetched.

**Fix.** Each of these takes a turn: four for files, four for releases, four for arriving jobs, two for estimates, and sixteen for short questions. Four reads or writes of the disk run at once, and the turn stays with the work if its caller hangs up.
Requests for the schema share one read of the directory.

**Tests.** `mishaps::short_requests_that_name_a_large_file_take_only_so_much_of_a_fronts_memory` in `commands`, and `callers_who_hang_up_leave_only_so_much_work_on_a_slow_disk` in `front`. Without the turns for files, the first failed: 100 requests that named a file of 16 MiB grew the front by 1,662 MiB.
The second was not run without its fix. The other turns have no test of their own, but for the two below.

**Cost.** Such requests wait for each other, in order. So one caller with a token can slow the others down, and can no longer make the front or the ledger grow.

## The attempt to break it

By reading only. Turns are given in order, so a caller with a token delays others and shuts nobody out. The task that copies releases to the disk takes only the disk's turns. Two changes came of it:

- A retirement kept its turn while it resumed a job's renewals, which can take a second turn of the same kind. Sixteen of those at once could have waited for each other. It now gives the turn back first.
- A job's lists were fetched for each request for a release, with no turn of their own. At most four are now fetched at a time.

A job that is sent as JSON holds its turn while its body arrives, for up to a minute, as it did before. So four slow senders with an engineer's token now delay jobs in SQL too.

A second reading of those two mends found nothing. No other holder of a retirement's kind of turn asks for a second, and a turn for a list is held only while that list is fetched and decoded.

Both now have a test in `front`, against a stand-in for the ledger. Each was seen to fail with its change taken out:

- `a_retirement_that_resumes_a_renewal_ends_though_only_one_turn_is_free` holds fifteen turns, and has another front log the term just as the retirement resumes it. Without the change, the retirement waited for a second turn until the test gave up.
- `only_four_lists_are_fetched_at_once` asks for a job's lists twenty times at once. Without the change, the ledger had all twenty requests together.

The second calls the function directly, because the second slip was not one that a caller could use. By reading, a request for a release or an export already held one of two turns for labelling, and the page for Prometheus is made
for one caller at a time. So no more than three lists were ever fetched together, and the turn for a list is a second line of defence.
