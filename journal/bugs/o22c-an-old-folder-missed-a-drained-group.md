# O22c: an old copy of `admin/` missed a drained group, and mending it changed a weight

**How it showed.** An independent tester tried to break the fix of [O22](o22-an-upgrade-missed-a-group.md). An upgrade from the old copy made a group on the ports of one that was drained but still needed, and waited for ever.
After the topology was mended as the guide said, the next `tally group add` raised the mended group's weight from 5 to 50. By reading, `tally role-tokens switch` would have shut an unknown group out.

**Cause.** The check took a drained group for gone. And each listing of the groups sent the topology's weights again, of which the greater held.

**Fix.** Only a group that was removed is passed over, and `role-tokens switch` makes the same check. A listing gives a weight only to a group that has none. The guide's recipe now parses.

**Tests.** In `commands`, `a_copy_of_the_folder_misses_a_drained_group_until_that_is_removed` and `a_group_keeps_its_weight_although_the_topology_does_not_name_it`. Both failed before the fix.

**Cost.** `role-tokens switch` now needs the ledger to be in service.

## The attempt to break it

Another independent tester found that this fix had caused [O22e](o22e-a-removed-group-held-up-upgrades.md).
