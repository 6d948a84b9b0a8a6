# DC1: a front that restarted ended a running rollout

An independent test of `7b0cf15e` found it, by restarting a front while two witnesses were paused.

**How it showed.** The rollout read "rolled back", and its jobs were retired. Nobody had given a command, and no front logged a line.

**The cause.** A candidate that is not in the configuration has been promoted, and the watcher retires a promoted rollout's jobs. A front's configuration is empty until the ledger has answered, and the watcher waited only for the log.
A confirmed configuration that was older than the front's log could have done the same.

**The fix.** A front can write a job, a retirement or a promotion only with [a basis](../changes-name-their-state.md), and it has none until the ledger has confirmed its configuration. Nor does it work out a rollout's state before then.
The watcher catches up and decides again before it ends anything, the ledger checks that basis, and each ending is logged with its reason.

**The cost.** A front that has never reached the ledger's keepers stops no rollout. It could not have retired a job either.

**The test** is `deciding::a_front_that_starts_beside_silent_witnesses_ends_no_rollout`.
