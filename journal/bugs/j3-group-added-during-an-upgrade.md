# J3: a group that was added while an upgrade waited went on serving the old build

Found by the independent review of `998b8ca`.

**How it showed.** Three days after an upgrade that succeeded, 16 of 30 uploads went to the old build.

**Cause.** The list of groups to drain was made before the wait.

**Fix.** After the wait, and under the lock on `admin/`, the upgrade lists the groups again. It makes a successor for any that was added and waits for
that too. Only then does it drain, still under the lock.

**Test.** `mishaps::a_group_that_is_added_while_an_upgrade_waits_is_upgraded_too`, in `commands`.

**Cost.** Such an upgrade asks for more machines to be started.

## The attempt to break it
By reading: of two upgrades at once, the first to finish drains the other's groups, and the other is called off. Nothing was found.
