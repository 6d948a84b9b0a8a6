# O4b: two drains from two copies of `admin/` drained every group

**How it showed.** Two operators, each with a copy of `admin/`, drained one of two groups each at the same moment. Both commands succeeded.

**Cause.** Each checked that the other group remained, and then amended the directory. Only a lock on `admin/` kept the two steps together, and each copy has its own lock.

**Fix.** Draining, finishing an upgrade and retiring a build are now a compare-and-set in the ledger's state machine. The command says how many withdrawals the directory had when
it made its check, and the ledger refuses the change if there has been another since. The command then reads the directory and checks again. A repeat of a change that was made is accepted.
A group whose build is retired no longer counts as one that remains, since the copy that retired the build may not have known of that group.

**Test.** `mishaps::of_two_drains_from_two_copies_of_the_folder_the_second_is_refused`, in `commands`.

**Cost.** The ledger has one more command, and one more route for the operator, `POST /v1/withdrawals/{count}`.

## The attempt to break it

By reading, and by running its test again. No order of drains, retirements and upgrades was found that leaves no group. A refused command checks again against the ledger's current directory, and the count of withdrawals only grows.
