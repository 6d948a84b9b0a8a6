# K7: one start with clocks a year ahead stopped a deployment for a year, and one early view a phone

Found by the independent review of `998b8ca`.

**How it showed.** After a start with every clock a year ahead, and another with them right, witnessed time was 364 days ahead. A phone that had refused a view
as too early refused the true ledger a month later.

**Cause.** A process believes the clock that it starts with, the ledger accepted any leap on which the clocks agreed, and witnessed time never goes back. The
phone stored a view's time before it had judged it.

**Fix.** A leader that started more than a day after the time last witnessed publishes nothing so late until the operator gives the date with `tally
confirm-date`. Its status says so.

The phone keeps the checkpoint of a view that is too early, for consistency, but not its time, which therefore also expires no pending upload. The phone of
`outside/` and step 4 of the protocol do the same. That is tested by `a_view_that_is_refused_as_early_binds_the_phone_to_its_history_but_not_to_its_time` in
`phone`. A view that is up to 36 hours early is still accepted, and holds that phone up for as long.

**Tests.** In `commands`: `a_start_with_every_clock_a_year_ahead_leaves_no_trace`, and
`a_deployment_that_was_off_for_a_month_comes_back_once_the_date_is_confirmed`, which used to demand that it came back unaided.

**Cost.** A deployment that was off for over a day needs one command. An error of under a day is still believed, and so is any error at a deployment's very
first start.

## The attempt to break it

By reading: a start a year ahead leaves the replicas' words about their clocks behind, but the limit goes by the leader's own clock, and they are taken back. A
ledger that has refilled an empty disk goes by its newest offer. An error of under a day cannot be told from an outage, as `docs/operations.md` says.
