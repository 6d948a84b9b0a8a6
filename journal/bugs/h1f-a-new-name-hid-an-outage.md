# H1f: a job with a new name took an outage for the whole fleet

**How it showed.** Half of the fleet was shut out from day 10. A job that was first created on day 17 had no uneven hours, although the log showed the larger fleet. Someone who writes a new job to look into an outage would meet just that.

**Cause.** [H1c](h1c-a-long-outage-became-usual.md) let a new name mean that the fleet had shrunk for good. Most new names mean nothing of the kind.

**Fix.** Every job goes by the deployment's whole log, and names have no part in it. A job that is meant for a smaller fleet says so, with the option `fleet_since`. That is in its notes, and so in the log, and the command line shows it with the job's question.
It must be at least a week before the job starts, so that the fleet's size is known by then.

**Test.** `every_job_is_marked_unless_it_says_that_the_fleet_has_shrunk_for_good` replaces the test that expected no mark on the later name. With the old code, that name's releases had none.

**Cost.** After a real loss of phones, every later job must give `fleet_since`, or be marked as uneven.

An outage of a young or growing fleet was still missed, which is [H1g](h1g-a-young-or-growing-fleet-hid-an-outage.md).

## The attempt to break it

An independent review ran outages of 6% to a half against young and growing fleets, and time that stands still over midnight, which are in H1g's tests. In a browser it found that the console did not show `fleet_since` ([H1h](h1h-the-console-hid-a-smaller-fleet.md)).
By reading, a job that is written by hand can give any `fleet_since`, even one in the future, and so lose these marks. The command line and the console show that day with its question.

The changed test in `lasting_outage.rs` is stricter than before. Its log and its late closes are the same, and the four marks of the two older names are unchanged. The two releases of the later name went from no mark to 24 hours.
The job that gives `fleet_since` takes over the demand that marks can end.
