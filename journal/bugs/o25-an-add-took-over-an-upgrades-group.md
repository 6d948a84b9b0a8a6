# O25: `tally group add --at` took over the group of an interrupted upgrade

**How it showed.** One independent tester saw it by reading, and another killed `tally upgrade` just after it had written the topology. `tally group add --at` then succeeded, but its group was the upgrade's, at other addresses.

**Cause.** The command took any group that the ledger's directory did not list for its own unfinished work.

**Fix.** A request that gives addresses or a weight carries on only with a group that was made for the very same request. One with neither still takes over an unlisted group, since that is how groups are listed anew after the directory was lost.

**Test.** `a_request_for_a_particular_group_does_not_take_over_an_upgrades` in `commands`, which failed before the fix. The tester's script holds with the fix.

**Cost.** None.

## The attempt to break it

Another independent tester reran the killed upgrade. `tally group add --at` made its own group at the addresses given.
