# Y4b: a pause of the app while it counted destroyed its warnings

**How it showed.** A phone with the Python SDK was stopped for five seconds, about 150 ms after its view arrived. In 5 of 32 tries its upload was `saved` with every section empty, its rows were deleted, and its history said that it had nothing to say.
Found by an independent tester of the clients.

**Cause.** Since [K20b](k20b-a-stall-showed-the-work.md) a fixed time is measured on the processor, but the cutoff at which counting is abandoned still went by the clock.

**Fix.** The cutoff goes by the processor's time too. A stall holds up every phone alike, as before, so it shows nothing. A phone that really is too slow still sends an empty upload, and its history now says why.
It does not keep its rows, since they would be as many the next day, and it would never answer again.

**Tests.** In the phone's `timing`, `a_stall_at_any_moment_of_a_check_in_costs_no_warning` and `a_phone_too_slow_to_count_its_warnings_tells_its_owner_so` failed without the fix.

**Cost.** After a stall, counting makes a system call for each row of each job.

## The attempt to break it

An independent tester stopped 40 phones with the Python SDK, and 3 or 1,000 rows, around the moment of counting, once for five seconds or twelve times in a row. Each was saved, and answered as many jobs as one that was not stopped.
