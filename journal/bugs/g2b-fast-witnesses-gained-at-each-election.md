# G2b: fast witnesses gained 20 minutes at each election

**How it showed.** The witnesses were 18 minutes ahead, and then 36. After a restart the ledger published that time, though its own clocks were right.

**Cause.** Since [G2](g2-fast-witnesses-carried-time-ahead.md), witnesses that agree may be 20 minutes ahead of the leader's dead reckoning. Each new leader began that from the time last witnessed, lead and all.

**Fix.** A published checkpoint carries the leader's reckoning, and the next leader goes on from it.

**Tests.** In `ledger`: `witnesses_that_all_run_fast_gain_no_further_lead_under_a_new_leader`, and `a_ledger_whose_clocks_are_all_slow_goes_on_under_each_new_leader`.

**Cost.** The ledger's commands and snapshots have one more field. Nobody reckons while the whole ledger is down. So if most of its clocks are over 20 minutes slow, it
stops until they are set right once such outages add up to 20 minutes, where before it took one outage of that length.

## The attempt to break it

A second review attacked it by reading, and ran nothing. It followed the reckoning through an election, a restart, a snapshot and a refill, and found no way for fast witnesses to gain a further lead while the published checkpoint survives. A restart forgets when that checkpoint was published. So the outages that add up under **Cost** each include the idle time before them, which is up to five minutes.
