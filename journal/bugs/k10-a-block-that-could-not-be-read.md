# K10: after a few seconds of failed writes, a replica crashed at every start

Found by the independent review of `998b8ca`.

**How it showed.** A thinly provisioned device was full for five seconds. All three replicas on it then stopped at every start with `Input/output error`, until the file system was mounted again.

**Cause.** A start drops the newest segment from the page cache and reads it again. On ext4, the block whose write failed then gives `EIO`, and that was taken for a disk that does not work.

**Fix.** A segment that gives `EIO` is read block by block, and a block that cannot be read counts as zeros. The seals then decide, as ever, between a torn last write and damage.
A device that is away for a moment must not make a log look short, so a block is given up only if it fails again between two small writes that are synced and read back.
For the same reason, `EIO` in any other file still stops the replica, and sets nothing aside. No other file is named before its write has succeeded.

**Test.** The unit test `a_block_whose_write_failed_reads_as_zeros_but_a_device_that_is_away_loses_nothing`. A real failing device needs root, so `make test` only imitates one. Run once by hand on ext4, the original case recovered by itself and saved all 3,028 check-ins.

**Cost.** None for a disk that works.

## The attempt to break it

The unit test calls only the helper, so it did not depend on the log's using it. `f11_a_replica_starts_although_the_block_of_a_failed_write_cannot_be_read`, in `replica`'s `group`, now has the kernel fail the reads of one block, which needs no root.
It starts a replica twice on that log, and fails without the fix. By reading, if the blocks that cannot be read held the last acknowledged writes, the disk passes for an old copy, which counts as one bad disk.
