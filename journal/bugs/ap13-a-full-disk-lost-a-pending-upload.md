# AP13: on a full disk, a pending upload was never sent again

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** Three phones of three made no request for two days, and then said `earlier-lost`.

**Cause.** A resend first rewrote the state, the history and the timetable.

**Fix.** It needs none of those. The state is made durable where it lies, and a receipt that cannot be acted on goes into a block that is reserved for it. A block of the change log would not do: whether one is free follows from what was recorded, and the next request would show that (P7).

**Test.** `ap13_` in `phone`.

**Cost, and what is left.** 4 KiB of the state file. One of format 2 has no such block, so there the receipt lasts only as long as the process (AP41).

## AP41
Such a phone now [asks for the verdict again](../verdicts-without-a-key.md), for seven days. `ap41_` in `phone` shows it.
