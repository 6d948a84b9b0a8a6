# PV8. With typical noise and 20-day releases, busy phones hold back whole answers, with no caveat

Found by an independent test of `0a02a54c`. **It is open**, and no fix was tried. `known_issue_pv8` shows it.

**Kind:** wrong answer (small). **Takes:** documented options: `noise = 'typical', days = 60, releases = '20d'`.

**What a user sees.** Four phones with the real SDK live the job's 60 days. Those with 18 and 20 warnings a day, which is within the wide cap, send nothing at all on day 39. That is 5% of their events in that release. Those with 22 and 24 lose none. The job has no `may_hold_back`, and no wide count measures the loss.

**Promise:** D49 (only narrow counters become zeros), N23, N29.

**Cause,** by reading. client/phone/src/price.rs:63 gives the narrow counters all that the others leave of the *budget*, and paces that evenly. The others' charges are uneven when a release's length does not divide 28 days, so together they pass the *pace*. `can_run_out` (lib/query/src/noise.rs:59) assumes that the narrow ones spent nothing.

**Repeated:** 2 of 2, on the same day. A run takes six to nine minutes. **Control:** with `releases = '4d'`, no whole answer is held back.

**Fix to try.** Take the others' worst 28 days, with `pace_margin`, from the narrow counters' pace.
