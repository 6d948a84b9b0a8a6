# H1u: an outage on every evening lowered whole days, with no mark

**How it showed.** The only front was paused from 19:00 to midnight on every day since a deployment's first. Its 960 phones kept the SDK's schedule. From the fifth day on, a daily count of them read about 795, with no uneven hours and no caveat.
Found by an independent tester of the second fix of [H1q](h1q-a-daily-outage-became-the-fleets-rhythm.md).

**Cause.** A phone that waits over midnight uses the next day's upload, and so skips a day. No day had shown the whole fleet, and the caveat `time_of_day` is only for parts of a day.

**Fix.** Phones fall due evenly, so what a day's last hours lack, beside an even spread, is what is still waiting at midnight. If that is over 5% of the day, beyond chance, a release of whole days has the caveat `skipped_days`, unless it is marked as uneven.
The caveat says that its counts may be too low, and why. It is in every form of a release, and readers work it out from the log.

**Tests.** `whole_days_that_lack_the_phones_that_waited_over_midnight_are_marked_or_have_a_caveat` failed without the fix. `whole_days_have_no_caveat_if_every_phone_gets_through_by_midnight` keeps it off an even fleet, one that is busier later in the day, and a day with an outage in its morning.
The tester's run was repeated on real processes, and each low day was marked as uneven or had the caveat.

**Cost.** There is one more kind of caveat. A fleet whose phones are often switched off before midnight UTC has it on every daily release, and such phones do skip days.
The log cannot show phones that wait if as many wait at every hour of the day, since uploads are then even. They are among those that do not get through, which every table says that it leaves out.

## The attempt to break it

An independent tester ran 720 phones for a week on real processes, once with the front paused from 21:00 to 03:00, and once with half the phones shut out each evening. Each release that was over 8% low was marked as uneven or had the caveat, in the table, CSV and JSON.
