# AP81: a retired job's whole days said that they had missed every hour

**Found by** an independent test of `aff0fa36`.

**It showed** once a job by `event_date` was retired. Days that every phone had sent had `hours_missed` 24. One day's upper end was also 29,282 in an export, and 29,697 in a sum.

**Cause.** A day added up the missed hours of all seven of its instalments, and cut that to 24. A release in which no phone was asked was taken to have withheld an instalment, unless the sum had no end.

**Fix.** A day's missed hours are those of its first instalment, like its check-ins. A release that asked nobody is no instalment, and those at the end are left out however the days are chosen. Without that last step, the upper ends still differed: by 221, and after a second attempt by one. A day that lacks a later one still says "at least".

**Cost.** Such a day is no longer marked "partial" in the console.

**Tests.** `ap81_`, in `commands`, which had 24 and 24 for 0 and 15 without the fix, and `a_release_in_which_no_phone_was_asked_changes_no_earlier_day`.
