# CS2, CS4, CS5, CS12, CS16: jobs by `event_date` in the console

**Found by** an independent test of `0a02a54c`, in Chromium.

**It showed** in five ways. A day read 5,366 on the page and 4,580 in the CSV. A retired job's chart was empty, with days marked "partial, 46 h". `HAVING` and `LIMIT` were ignored. A pending day was promised 24 hours early. The page did not load if the name had asked another question in between.

**Cause.** The page passed each day off as a release. It summed the date away, which drops the clauses, took the day's hours for its release's, and asked by name for all of its instalments. The export estimated all days together.

**Fix.** The front makes each day by itself. The page keeps the date in its sums, takes the due time from the first instalment, and asks by id if the name is refused. A day that missed instalments is "partial", with no number of hours. If no day has a rate, the counts are charted.

**Test.** "a job by event_date keeps its clauses, its due time, and its counts where it has no rates", and `days.test.js`, which compares each day with the sum of all.

**Cost.** None.

**The rest of CS4.** One instalment with a missed hour still took its day's rate away, so a retired job's last week had none. Now an instalment for which no phone was asked is in neither the count nor the phone-days.
One that missed some hours has the share of its phone-days that the other hours' check-ins have, and its interval allows for any number of the missed hours' phones. A day that was mostly missed has no rate, since that interval reaches zero.
The tests are `a_retired_jobs_last_days_have_the_rates_of_the_phones_that_were_asked`, and the job `days` in `agreement.test.js`.
