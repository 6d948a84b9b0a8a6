# K11: a token counted in two groups on a day whose lineup was replaced

**How it showed.** After `tally group weigh 0=5 --now`, one token paid for an upload in each of two groups, and the release counted both. The same followed any `--now`, and the retirement of a build.

**Cause.** A token picked its group anew under each lineup. A replaced offer still takes uploads, and groups do not share the tokens that they have seen.

**Fix.** No token moves within a day.

- The enclave takes a token only in the group that the day's first offer gives it (`CheckedOffer::takes`). That holds whatever is logged later, even by hand.
- The directory's replacement lineups are gone, and the planner keeps the first offer's places and weights in every later one.
- A group that must leave at once, by `drain --now` or a retirement, leaves its place *vacant*. A phone whose token picks it says `no-group`, seals nothing, and keeps its warnings.
  Those hours count in `hours_missed`, and `tally status` fails while every place is vacant. `--now` never vacates a day's last place, but a retirement does.

Moving a token safely would need the old group to hand over the tokens that it has seen, which it cannot do when it is dead or distrusted. That was weighed, and not built.

**Tests.** In `attacks`, `tokens::a29_a_token_counts_once_on_a_day_that_is_changed_with_now` grew out of the known issue's test, which counted `{1: 2}` before the fix.
Two other `a29_` tests expected a second count under a list that was logged by hand, and now expect one. `a_phone_whose_group_has_left_the_day_keeps_its_warnings_for_a_later_one` is new.
The judges of `outside/` and `promises/` no longer excuse a second count or a second lineup.

Tests that expected a new group to serve at once now move the clock on two days first. The fixed tour of `outside/` begins with two groups, since with one its drain would no longer change the day's offers.

**Cost.** With tokens, added groups, new weights and upgrades always wait for the day after tomorrow, even in an overload. The phones of a group that leaves at once send nothing until then, and if a build is retired
before its successors serve, that is every phone. Fault tests that upgrade with tokens on move their traffic up to two days later than they did.
Offers can hold vacant ids, phones have one more refusal, the directory's encoding has changed, and so has the measured code.
