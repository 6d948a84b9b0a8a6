# V5: one slow clock on the ledger's leader stopped witnessed time

Found by the independent review of `998b8ca`.

**How it showed.** After the witnesses had been down for over 20 minutes, time stood still for good, and `tally status` blamed the six right clocks.

**Cause.** The leader held the witnesses against its own clock alone. The status held clocks against witnessed time, which had stopped.

**Fix.** A replica that finds witnessed time a quarter of an hour behind its clock commits what its clock says, and takes that back if it is set back. The
leader goes by the later of its own clock and the time that most replicas have reached. The status names one clock that is behind all the others, if those
agree.

**Tests.** `a_leader_whose_clock_is_slow_goes_on_after_a_pause_and_is_the_one_to_be_blamed` in `commands`.

**Cost.** Two replicas with fast clocks can now bear out two fast witnesses, as the leader alone always could. While time stands still, each replica commits a
command every five minutes.

## The attempt to break it

By reading: one fast replica, a dead replica's stale word, and a clock that is set back. One word alone moves nothing, and a replica that is set back withdraws
its own. A ledger whose clocks were all three hours slow was run through a power cut and three elections, and went on.
