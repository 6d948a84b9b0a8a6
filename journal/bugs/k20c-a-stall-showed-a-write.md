# K20c: a stall showed whether a check-in had warnings to write

**How it showed.** Before its first request, a check-in made three syncs if nothing waited for the disk, and five if a warning did. A stall of the app or the disk during the other two held up only the warned phone.
The same was true of a write that was under way as a task began, and of a `flush` by the app in the middle of one.

**Cause.** These were waits for the disk, which only some phones made. A fixed time hides such a wait only while nothing stalls ([K20b](k20b-a-stall-showed-the-work.md)).

**Fix.**
- Each task begins by writing the whole padded state, with whatever is in the queue or with nothing (`Phone::apply_in_fixed_time`).
- Before that, every phone stays busy for 100 ms, writes a file as large as the state, and stays busy for 100 ms more. Only then does it take the phone's lock.
  A stall of the app or of the disk holds up all of that, so a write that was under way is over by then, and nobody waits for it.
- The app's `flush` begins no write during a task. If a row is waiting, it returns once the task has ended and the row is written.

**Tests.** Three failed without the fix, and none compares real times. In `sdk`, `p7_a_check_in_makes_the_same_writes_however_many_warnings_wait_for_the_disk` and
`p7_a_flush_in_the_middle_of_a_check_in_writes_only_once_that_has_ended` count syncs. In the phone's `timing`, `a_stall_of_the_app_or_the_disk_does_not_show_whether_a_write_was_under_way` replaces the test that showed the bug.
It has the same stalls and writes, and adds stalls of the disk alone, a longer write and no write. It calls `in_fixed_time_on_disk` and not `after_fixed_wait`, which no longer waits for any write of warnings.
`the_last_warnings_are_written_at_the_same_time_and_in_the_same_size_as_none` covers the new write. The stopwatch against the real SDK passes.

**Cost.** Each task, and each call of `name_domains`, takes about 0.6 s longer, keeps a core busy for 0.45 s more, and writes 1.5 MB more. A full queue of 10,000 rows took 47 ms of the 200 ms that it is given, and 5 ms of 25 to free.
A `flush` can wait for as long as a task lasts, and at first it waited for ever if it was called from the code that sends Tally's requests (K20f).

**What it does not cover.** A row's write that began just before a task still shares the disk with the task's first write, and the test's disk does not model that. The wait ends on a multiple of 400 ms, so this shows only if a stall also
brings its end within that one write of such a multiple. To rule it out, rows could not be written when they are recorded.

## The attempt to break it
It found two new bugs, which are fixed: [the hang](k20f-a-flush-could-hang.md), and [rows that were lost after a task on a full disk](k20e-a-task-on-a-full-disk-stopped-recording.md).
What the fix does not cover is a real leak, and is open as [K20d](k20d-a-stalled-disk-shows-a-write.md).

With the fix of the hang, four threads recorded and flushed while others checked in and turned domains on and off, in six runs that each ended with a power cut. In three, syncs failed now and then, and in two, a thread opted out and in.
Nothing hung. In the four without opt-outs, each thread had at least as many rows kept as its flushes had covered, and no more than it had recorded.
On a tmpfs with 0, 400 and 900 KiB free, three check-ins left nothing in the folder but the state, and an opt-out worked.

The replacement test is as strict. It has the same stalls and writes, and more. It no longer covers `after_fixed_wait`, but by reading, no write of warnings holds the lock for which that waits, except in the calls for tests.
It now also stalls the app on a disk where writes take turns.
