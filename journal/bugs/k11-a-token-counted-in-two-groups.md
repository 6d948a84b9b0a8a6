# K11: a token counted in two groups on a day whose lineup was replaced

Found by the independent review of `998b8ca`.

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

## The attempt to break it
No way was found to count a token twice, or to lose an acknowledged upload. Several checks had become weaker, and are mended.

- **The judges took any vacancy.** `outside/` counted a vacant place as part of the lineup, and excused `no-group` after any `--now`, even that of `group add`. `promises/` did not look. So a ledger that took a group
  from its phones unasked would have passed. Both now demand a command that asked for it on that day, and `outside/` that it named that group. A doctored record shows the latter.
- **Upgrades no longer met traffic.** In `workloads/upgrade.toml` the second new build would never have served, so no release spanned three builds. It keeps its seed and faults, and gains two days, a four-day job and faults
  around the hand-overs. Drawn schedules of `outside/` with tokens mostly ended before a new group served, and now go on for two days. `site-restore` waits for its new group. Two gaps remain: the group that the fixed tour adds never serves,
  nor did an upgrade in the quarter of the simulator's short runs that have tokens, [until those were lengthened](z2-what-the-simulator-missed.md#the-gaps-that-were-closed).
- **`tally build retire --help` did not say that it can stop every upload**, and `docs/changing.md` made `upgrade --now` sound as if it hurried an ordinary upgrade. Both are corrected.

Run, on a debug build: the new scenario `every-place-vacant` (a retirement before the successors serve, and then the loss of every disk of the ledger), `site-restore`, 70 seconds each of `storm-41` and `tempest-1`, in which no place became vacant,
`workloads/upgrade.toml`, and both tours and seed 2 of `outside/`. All held. `ledger-restores` was not run.

Only read: the planner, `CheckedOffer::takes` and the other users of an offer's keys. The changed `a29_` tests demand more than before. The three planner tests, those in `changing::` and `mishaps::`, and O3's check of the status,
which now has a test of its own without tokens, demand as much about safety as they did.
