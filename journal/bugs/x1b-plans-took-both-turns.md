# X1b: a reader's plans could take both of a front's turns

**How it showed.** By reading. Each plan is bounded, but a reader could send any number at once, and every listing, report and export then waited behind them all.

**Cause.** Plans shared one queue, for two turns on the processor, with all other work for engineers.

**Fix.** Plans queue among themselves first, and run one at a time. A reader can still delay other people's plans, jobs that are created from SQL, and the forecast of what is held back.

**Test.** `plans_that_queue_up_leave_a_turn_to_other_work`.

**Cost.** A front plans half as many jobs a second.

## The attempt to break it

A second review attacked it by reading, and ran nothing. A plan keeps its turn until its work ends, even if the caller hangs up, and the two queues are always entered in the same order. It found no fault.
