# H4: a model that did not fit filled the disk, and the phone could then neither upload nor opt out

Found by the independent review of `998b8ca`.

**How it showed.** A phone with 11 MiB free downloaded a model of 16 MiB. From then on it had no free space, and its daily work and `opt_out` both failed.

**Cause.** A write that failed left its draft, and drafts of models were removed only after a download had succeeded. An opt-out needed room for a new state file.

**Fix.** A failed write removes its draft, and opening removes any that a killed process left. A model is stored only if it leaves 4 MiB free, and models that
are no longer offered go first. An opt-out removes the history, and is then recorded by an empty file. If the state cannot be rewritten, it is emptied.

**Tests.** `no_draft_outlasts_a_failed_write_or_a_killed_process_and_spare_room_is_kept` in the SDK, and `an_opt_out_works_on_a_full_disk` in the phone's `crashes`.

**Cost.** A phone with too little room downloads the model again each day.

## The attempt to break it

By reading, a write that fails at each of its steps leaves no draft, and an opt-out needs no free block. Nothing was found.
