# H1: an outage was released as a wave of scams

Found by the independent review of `998b8ca`.

**How it showed.** A fleet saw 960 warnings in every hour. With two witnesses paused for four hours, the hour before the outage read
`warnings_per_hour` 8,320 (7,081 to 9,559). With the fronts down, the hour after it read 4,800. The hours between had no rows, and nothing was marked.

**Cause.** An outage moves its hours' uploads into the slot where witnessed time stood still, or into the slot of the recovery. The estimate took every slot
to hold a 24th of the fleet, and nothing outside the aggregators knew how many uploads a slot had.

**Fix.** A frozen `close` now has the slot's number of uploads. Hosts knew it already, and every phone uploads whatever it saw, so it says nothing of anyone's counts.
`admission::hours_uneven` compares each hour with the median of the last 72 that had uploads. An hour that is more than 5% off, beyond chance, is *uneven*, and so is one with
no uploads or with nothing to compare with. A job that does not read `hours_ago` is not marked if the release as a whole had its usual uploads.
The test goes by the entries before the release's own, so the mark never changes. The mark is in the API, the command line, exports,
Prometheus and the console. A marked release has no `_per_hour` estimates, and the shipped alerts on results say that an outage may be the cause. The interval of an unmarked estimate is wider
by the 5% that may go unmarked.

**Tests.** `an_outage_of_the_ledger_is_not_released_as_a_wave` and `an_outage_of_the_fronts_is_not_released_as_a_wave`, on real processes, and
`the_hours_of_an_outage_are_uneven_and_so_is_the_one_that_takes_their_phones`. `an_engineer_reads_rates_subtotals_percentiles_and_domains` expected estimates from a deployment's first hour;
those two figures are now checked by `only_a_release_whose_hours_were_all_answered_and_even_estimates_the_fleet`. The planted bug is `uneven-hours-not-marked`.

**Cost.** The `close` entry, reports and exports each have one more field. The size of the fleet is now public. Estimates for each hour are about 5 points wider.
A fleet whose uploads are not even around the clock gets none, and nor does one that grows by more than 5% in a day and a half.

## The attempt to break it

An independent review modelled the SDK's schedule, and found the day after an outage unmarked, which is H1b. It found two more faults, which have since been fixed. A partial outage of over 36 hours becomes the usual number (H1c): a longer
memory would only move that limit, since uploads alone cannot tell it from a smaller fleet. A dishonest front can hide the mark (H1d): to check it, a reader would have to replay the log, as `tally audit release` does.

By reading, the number in a `close` breaks neither P2 nor P7. It does not depend on what any phone counted, and `docs/privacy.md` never promised to hide that a phone uploaded. The threat model now says what it shows.
The two figures that moved to another test are still demanded exactly, and `uneven_hours.rs` checks an estimate on real processes.
