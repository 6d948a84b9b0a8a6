# K20f: a flush from within a request hung for ever

**How it showed.** An app recorded a warning and called `flush` from within `Https.send`. Neither the flush nor the check-in ever returned. The same happened if `send` waited for another thread that flushed.

**Cause.** Since [K20c](k20c-a-stall-showed-a-write.md), a flush waits until the task has ended, and here the task was waiting for the flush.

**Fix.** A flush on the task's own thread writes at once. It does so as the start of a task does, with the same writes and the same fixed times whether or not a row waits.
A flush on any other thread waits for at most 20 seconds, and then throws. The rows stay in the queue, and are written when the task ends.

**Tests**, in `sdk`. `p7_a_flush_from_within_a_request_returns_and_makes_the_same_writes_with_a_warning_as_without` and `a_flush_for_which_a_request_waits_on_another_thread_gives_up_and_writes_nothing` both hung without the fix, until their limit of two minutes.

**Cost.** A flush from within a request takes over a second. One on another thread can throw during a long download. An app whose request waits for such a flush shows by its delay that a row was waiting, as with any of its own work on warnings.

## The attempt to break it

An independent review had every request of a check-in, of a model's update and of the daily work record and flush, while two other threads did the same. In two of four runs the request also called `name_domains`.
No call hung or threw, and after a power cut each run had exactly the rows whose flush had returned. An opt-out and an opt-in from within a request, with a flush after each, left only the later row. Nothing was found.

By reading, a flush from within a request throws on a full disk even if no row waits, since it must write the whole state. The rows stay in the queue. An app that begins a second task from within a request still waits for itself.
