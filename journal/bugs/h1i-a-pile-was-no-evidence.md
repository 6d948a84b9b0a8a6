# H1i: phones that all came in one hour were not missed

**How it showed.** A fleet's phones all uploaded in the last hour of its first day. Half of them were shut out from the next day on, and the marks ended two hours into that day. The same happened after a launch at noon that an outage followed.

**Cause.** [H1g](h1g-a-young-or-growing-fleet-hid-an-outage.md) left a pile in a day's last busy hour out of the fleet's size, since witnessed time that stands still was thought to put later days' uploads there.
It cannot. A phone seals once in each day of *witnessed* time (`day-used`, step 11 of the protocol), so all of a day's uploads are from different phones, however long that day lasts.

**Fix.** The exception is gone. Every upload of a day counts towards the fleet's size.

**Test.** `phones_that_all_came_in_one_hour_are_missed_when_they_are_shut_out` failed without the fix. It also has a fleet that doubles during an outage.

`time_that_stands_still_over_midnight_does_not_enlarge_the_fleet` and `a_fleet_may_shrink_slowly_and_piled_up_uploads_do_not_become_its_size` had each phone upload several times in one witnessed day, which no phone does.
They keep their stalls and their limits. The stalled hour now takes the rest of its own day's uploads, and the hour in which time resumes takes those that are overdue on its day.
The first of them then failed: after a stall of 50 hours in a young deployment, marks lasted two days too long, because the empty hours had become those hours' usual share.
So a day with an hour that is empty beyond chance no longer counts towards the shares, unless every full day has one.

**Cost.** A day that lasts longer gives phones that run late more time. If that adds over 5% to it, later releases are marked until a job gives `fleet_since`, as after any other large day.

## The attempt to break it

An independent review ran models of each hour's uploads through the marks' own code. It took launches at midnight, at noon and in the evening, losses of 6%, 15% and a half, and each of 176 hours as the start of the outage.
After a launch at noon or in the evening, an outage that began on the third day left some hours unmarked for good. The last part of this fix caused that, which is [H1k](h1k-an-outage-lowered-its-own-hours-shares.md).
A fleet with a daily rhythm showed an older fault, [H1l](h1l-a-pile-in-a-quiet-hour.md). The cost above is now the known issue [H1j](h1j-one-busy-day-marks-the-days-after-it.md).

The two changed tests were read. Their stalls and limits are as before. Their piles are smaller, which is right, since a phone seals once in a witnessed day.
