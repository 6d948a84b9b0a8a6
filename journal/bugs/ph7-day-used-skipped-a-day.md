# PH7, DL12: `day-used` just after midnight skipped the day

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** With the ledger down across midnight, four phones of four made no check-in that day.

**Cause.** The refusal went by witnessed time, and the timetable booked the next day by the phone's clock.

**Fix.** A check-in ends only the earlier of the phone's day and the day of its last upload.

**Test.** `ph7_` in `sdk`.

**Cost, and what is left.** A phone with a fast clock may ask for a view every 15 minutes until the true midnight.
