# O23: `tally machine update` refused a machine whose group had been removed

**How it showed.** An independent tester of the operator's tools followed the guide to an upgrade on `examples/topology.toml`, and removed the old group.
On a machine that had run an aggregator and one other role, `tally machine update` then said that the folder was another machine's. That held up a rotation of the roles' tokens.

**Cause.** It compared the nodes' names, and a node is named `server-c/ledger` beside another role, but `server-c` alone.

**Fix.** It compares the machine's name and the role.

**Test.** `a_machine_whose_group_was_removed_can_be_updated_for_its_one_other_role` in `commands`, which failed before the fix.

**Cost.** None.

## The attempt to break it

Another independent tester removed a group and rotated the roles' tokens, with each machine in a folder of its own. Other machines' folders were still refused. The attempt found [O23b](o23b-an-update-refused-a-witnesss-machine.md).
