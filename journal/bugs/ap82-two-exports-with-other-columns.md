# AP82: the API's export and the command's had different columns

**Found by** an independent test of `aff0fa36`.

**It showed** when a job was retired before it began, and made again with another meaning for `sure`. The API had nulls in `sure` and the result in `sure_`. The command had it in `sure`.

**Cause.** The front took its columns from every job of the name, and the command from those with a listed release. They also took the jobs in different orders.

**Fix.** Both take the jobs with a listed release, in the log's order.

**Cost.** The API's export of such a name loses its empty columns, and the underscores that they caused.

**Test.** `ap82_`, in `commands`, which failed without the fix.

## A lead that is no bug
If a job by `event_date` follows one by upload, an export has the day on which they meet under both. By our reading that breaks no promise: the rows answer different questions and have different `job_id`s, no hour of one job is there twice, and a sum refuses to add them. The manual now says so.
