# H5, K20: an offer, or a slow phone, made the time of an upload show its warnings

Found by the independent review of `998b8ca`.

**How it showed.** Under an offer with one slow rollup and 100,000 declined jobs, phones with no warnings uploaded after 1.3 s, and phones
with 1,000 after 1.9 s. The threat model also admitted that any slow phone could overrun a fixed time, and did so only if it had many warnings.

**Cause.** Public work whose size the operator chooses ran inside the fixed times: packing and disclosing every declined job, and encoding the
pending upload with the state. Nothing held an offer to the size of a log entry. A rollup's counters were evaluated at every level, but
charged once. And the times were constants, whatever the phone's speed.

**Fix.**
- A phone refuses any entry of more than 65,535 bytes.
- Only answered jobs are touched within the time for counting. Tariffs and the blank disclosure are made before it, and the pending upload
  is encoded after the state's fixed time.
- `work` charges a rollup's question once more for each dimension.
- Each fixed time is multiplied, up to 64 times, by how slow the processor proves to be at a rehearsal on made-up columns. The wait for
  the last rows before any task is multiplied likewise by how slow the disk proves to be at a write that every phone makes.

**Tests**, in the phone's `timing`: `declined_jobs_use_up_none_of_any_fixed_time`, `an_offer_that_is_too_long_for_the_log_is_refused`,
`a_rollup_is_charged_for_each_level_of_subtotals`, `a_slow_processor_does_not_overrun_only_when_it_has_many_warnings` and
`a_slow_disk_does_not_show_whether_there_were_warnings_to_write`.

**Cost.** Slow phones pause for longer. Each check-in, fetch of tokens or update of the model writes 768 KiB more. A rollup takes more of the phones' allowance of work.
The formats of the state file and the history changed. A stall that begins in the middle of a step can still overrun it.

## The attempt to break it

By reading, no work whose size the operator chooses is left inside a fixed time, and a rollup cannot be spelt so that `work` misses it. Stalls of every length up to 6.4 s were then
injected into a step. One that nearly fills the step still shows whether the work took 1 ms or 20. That is [K20b](k20b-a-stall-showed-the-work.md).
