# N11b: an export left out an earlier job whose releases had another length

**How it showed.** A job with releases of 12 hours was followed by one of the same name with releases of 6. From then on the name's export had nothing of the first, and did not say so. Found by an independent tester of the clients, by reading the code, and then reproduced.

**Cause.** If no length was asked for, the shortest of the current job was applied to every job of the name.

**Fix.** The default is each job's own shortest length, in the API and in `tally release export`. A length that is asked for still selects only releases of that length.

**Tests.** `an_export_covers_an_earlier_job_whose_releases_have_another_length`, in `commands`. It failed without the fix.

**Cost.** One export can hold releases of different lengths. Each row has its start and end.

## The attempt to break it

An independent tester retired a job with 4-hour releases under load, and gave its name to one with hourly releases. The command and the API gave the same export, with both jobs, and `--hours` chose each alone.
