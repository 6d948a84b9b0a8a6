# K4m: an unusual error of `fallocate` failed every write of the state

**How it showed.** With times of creation withheld, and `EIO` from every `fallocate`, no state could be written. Such a phone would never upload.

**Cause.** Only `EOPNOTSUPP` and `ENOSYS` were taken to mean that no space can be reserved.

**Fix.** After any error the stamp goes by its time of last change, which no copy keeps. On a full disk the write still fails, at the state itself.

**Test.** `no_kill_or_failed_call_makes_a_state_look_restored_or_stops_the_next_write`, in `sdk`, failed without the fix. One of its three systems gives that error.

**Cost.** While a state has such a stamp, a change of the files' owner, mode or label is taken for a restore.

## The attempt to break it

An independent tester read it while attacking [K4k](k4k-a-killed-write-left-a-hard-link-whole.md), and found nothing. The error of `fallocate` was not played.
