# K20d: a stalled disk can show that a row was being written as a task began

This bug is open.

**How it showed.** In the phone's `timing` tests, with a disk that makes one write at a time. A row's write is under way as a task begins, and the disk stalls. When the stall ends, that write goes first, so the task's own ends later by its length.
The task's first wait ends on a multiple of 400 ms, so for some lengths of stall the warned phone sends its first request 400 ms later. Of 6,400 lengths, one for each millisecond, a write of 5 ms showed at 80, and one of 20 ms at 320.
The shortest such stall was 240 ms. A stall of the whole app shows nothing, if the write takes under 100 ms.

**Attempts**, in the same model, against 320 for the code as it is.
- A phone with no write under way begins one of the same size. The real one is partly done, and the two still differed at 240 to 304 lengths.
- Every phone waits two seconds more before it writes. A longer stall showed the write as before, at 220 lengths.

**Why no wait can hide it.** A phone sees only when its writes end. So it cannot tell a stall that ends at T, with r left to write, from one that ends at T − x, with r + x left. To hide the write, it must act in both as a phone with no write would.
That phone must then act the same at T as at T − x, for every T. But an upload must wait for its own write, however long the stall.

So the only fix is that no write's time follows from a row. Either rows would stay in memory until the next task, and be lost whenever the system ends the app, or every phone would write every few seconds for as long as the app runs. Neither was built.

**What it gives the operator.** He must know when the task began, and `do_daily_work` picks that moment at random. He must also have a row recorded just before it, and know when a stall of the disk ended.

**Test.** `known_issue_k20d_a_stall_of_a_disk_on_which_writes_take_turns_does_not_show_one_that_was_under_way`.

## A second reading
Nothing was run for this.

**The argument holds**, and it covers random waits too: their distribution would have to be the same for every T, though none can end before T. It assumes that a stall can last for any time, and that an upload waits for a write.
The upload must, since a phone that sent it first could forget what it had spent. A phone that gives up at a deadline shows the row at that deadline.

**It rules out hiding the write always, and not showing it less often.** The write shows only if it carries the wait past one of the moments at which that can end, and these are 400 ms apart. If they were ten seconds apart,
no stall of much under ten seconds would show anything, and a write of 20 ms would show at one longer stall in 500, where it now shows at one in 20. The added time could be spent asleep, but it would lengthen every task. That is no fix, and was not built.

**Neither fix is practical, and we found no third.**
- Rows that stay in memory are lost whenever the system ends the app, which on a phone is usual.
- A write every five seconds is up to 17,280 syncs a day. The change log has 64 blocks, so every five minutes or so the whole state would be written too. A row would still be lost if the app ended before its turn.
- A row that is written and not synced outlasts the app, but not a power cut. And the kernel writes it back later, at a time that follows from the row.
- A write for each message that is scanned, with or without a row, would hide the verdict. But it would show the message, and the SDK is not told of such messages.

No change to the SDK could hide what the app itself writes to the same disk when it warns.
