# K15: a sealing key that was proposed two days late held up a follower

Found by the independent review of `998b8ca`.

**How it showed.** By reading. A leader that is frozen for two days can still get its proposal of an old sealing key into the log. Its peers erase that key
at once, and a follower that comes to the entry afterwards waits for it without end.

**Cause.** A replica fetched every key that an entry names, even one that applying the entry would ignore.

**Fix.** It does not fetch a sealing key of an earlier day than the one that it has already applied.

**Test.** `a_sealing_key_that_is_proposed_days_late_holds_up_no_replica`, in `aggregator-host`.

**Cost.** None.

## The attempt to break it

By reading only. Nothing was found.
