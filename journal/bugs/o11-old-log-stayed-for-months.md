# O11: a small deployment kept uploads and their keys for months

Found by the independent review of `998b8ca`.

**How it showed.** The keyring grew from 4,560 bytes on day 10 to 6,090 on day 40, and the log's first segment was still there after 150 days.

**Cause.** Log was purged only by size or by count. It holds each upload's sealed record, and a sealing key stays for as long as the log that it sealed.

**Fix.** A state machine may name an *era*, and the aggregator's is the day of its sealing key. At each change the replica takes a checkpoint, starts a segment in a new file, purges the log from before the previous change,
and deletes the spare files, which still held what had been purged. So an upload leaves the log within about three days.

**Test.** `old_commands_leave_the_disk_however_little_is_written`, in `replica`'s `group`.

**Cost.** Three more syncs a day, after which a few segments must grow their files anew. A follower that is over a day behind is sent a checkpoint.

## The attempt to break it

By reading only. The purge never passes the checkpoint, a new file is synced before the head names it, and a sealing key is dropped only once its log has left the disk. A replica that is sent a checkpoint across midnight misses that change of era, and so keeps its log a day longer.
