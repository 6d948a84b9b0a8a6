# K20g: on a full disk, a pile of rows ended the use of the change log

**How it showed.** A hundred rows waited for a task to end, on a full disk. None was written, although nearly all 64 blocks of the change log were free. Later rows queued behind them, and all would have been lost with the process.
Separately, a write that failed because the app had used up its quota ended the use of the log, just as in [K20e](k20e-a-task-on-a-full-disk-stopped-recording.md).

**Cause.** The SDK wrote its whole queue at once. If that needed more than one block, it needed a new state file, and the queue never grew shorter. And only `StorageFull` counted as a lack of room.

**Fix.** After a write that finds no room, the SDK writes as many of the first rows as fit in one block, and then tries again with the rest. It lets go of the phone between blocks, so a task that begins meanwhile waits for one block at most.
`QuotaExceeded` counts as a lack of room too.

**Tests.** `rows_that_pile_up_on_a_full_disk_still_go_into_the_change_log_in_order`, in `sdk`, failed without the fix. So did `a_task_that_finds_the_disk_full_does_not_stop_later_warnings_being_kept`, once it was also given a quota.
The planted bug is `piled-rows-skip-the-change-log`. On a real tmpfs that was full, 300 rows that had piled up were all kept. With 5,000 the log filled up, and `flush` threw.

**Cost.** On a full disk, each such block costs one failed write of the state, which is counted among the recording errors.

## The attempt to break it

An independent review applied the planted bug, and the test that it names failed for lack of room, as it should. Without the patch that test passes.

By reading, the rows that do not fit go back ahead of later ones, and a row is never written twice, since a failed write makes none of its changes. Each round uses up a block, so the loop ends. The writer and `flush` look for a pause before each block. Nothing was found.
