# AP57: the day of an update was short, and unmarked

**Found by.** An independent test of `63cddcec`, with the Python SDK against a running deployment.

**How it showed.** A job by `event_date` read a new column. The day of the update had 988 warnings per 1,000 phone-days for a true 4,000, and no `older_apps`.

**Cause.** [PH45's fix](ph40-late-actions-counted-wrongly.md) gave the old schema's size in one upload after an update. Jobs by whole days get that day one or two uploads later.

**Fix.** The state keeps the last day on which the old app ran. Uploads give the old size until the slowest cursor has passed that day, and while any of the old app's rows waits. To go by rows alone would miss a new table, of which the old app has none.

**Test.** `ap57_` in `sdk`, with updates before and after the day's check-in, and runs just after midnight.

**Cost.** One more field in the state. An updated phone counts as an older app for up to two more uploads, in every job, and again if its user acts late on one of the old app's warnings.
