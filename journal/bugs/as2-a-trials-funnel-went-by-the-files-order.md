# AS2: a trial's funnel went by the order of its file

**Found by.** An independent test of `7b0cf15e`, in a trial.

**How it showed.** With one table after the other, as an export has them, the true second step read 2,000 or 0 in both cohorts. It was 2,000 in one and 0 in the other.

**Cause.** An event kept only its hour and its row.

**Fix.** It keeps the microseconds within the hour, in every form of time, and events sort by those. Seconds alone would have needed no more memory, but a scan and its warning can share one.

**Cost.** An event takes 24 bytes, where it took 16.

**Test.** In `commands`, `trying::a_funnel_goes_by_the_times_of_a_files_events_…`.
