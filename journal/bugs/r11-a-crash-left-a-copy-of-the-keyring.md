# R11: a crash left a copy of the keyring for good

Found by the independent review of `998b8ca`.

**How it showed.** By reading. A crash while the keyring was saved left an `.unfinished-` file, whose upload keys were never erased.

**Cause.** Only `DataFolder` deleted such files, and aggregators do not use it.

**Fix.** An aggregator deletes them when it reads its keyring at its start.

**Test.** `a_copy_that_a_crash_left_is_deleted_at_the_next_start`, in `aggregator-host`.

**Cost.** None.

## The attempt to break it

By reading only. Nothing was found.
