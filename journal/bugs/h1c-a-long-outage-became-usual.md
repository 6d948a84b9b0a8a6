# H1c: a long outage of part of the fleet became the usual thing

**How it showed.** With half of the fleet shut out for 72 hours, only the first 36 were marked as uneven. Later releases gave a `_per_hour` for the phones that got through.

**Cause.** An hour was compared with the 72 before it, and a release with the three days before it. Both came to consist of the outage.

**Fix.** A longer memory would only have moved the limit, so the new one does not expire. `admission/src/full_days.rs` keeps each hour's median over the last seven *full* days.
A day that is more than 5% below that is not full, and changes nothing. Hours that are so far below it are uneven, until the phones are back. It goes by whole days, so that a fleet's daily
rhythm and the uploads that an outage piles up do not raise it. Each day is judged by the entries up to a fixed point in the log, so a release's mark still never changes.

**Tests.** In `admission`, `an_outage_of_part_of_the_fleet_stays_marked_while_it_lasts` shuts out 6%, half and nearly all of the fleet, for 3 days and for 400.
`a_daily_release_stays_marked_although_it_is_like_the_days_before` does so for daily releases of a fleet that is busier by day. Both fail if full days are ignored.
`a_fleet_may_shrink_slowly_and_piled_up_uploads_do_not_become_its_size` checks that marks end. `tests/lasting_outage.rs` replays a real log, with late closes and with jobs that begin during the outage.

**Cost.** A fleet that really loses over 5% of its phones at once, or over about 1% a day, is marked until it grows back, and gets no estimates for each hour. The remedy was a job with a new name, and is now the option `fleet_since`.

**What cannot be told.** An outage that lasts and a smaller fleet log exactly the same entries, so something must say which fleet is meant. Here a new name does: a job's fleet is the one that has uploaded
since a week before the first job of its name began. A name that is first used about a week or more into an outage therefore takes the phones that get through for the whole fleet. So does a deployment that has not
yet had three full days. Without that rule, one real loss of phones would mark every release of a deployment for ever.

## The attempt to break it

An independent review ran both cases of the last paragraph. The new name was a wrong answer, and is fixed as [H1f](h1f-a-new-name-hid-an-outage.md). The young deployment, and a fleet that grows fast, are fixed as [H1g](h1g-a-young-or-growing-fleet-hid-an-outage.md).
