# O15: a live node with a full disk was taken for a lost one

Found by the independent review of `998b8ca`.

**How it showed.** `tally machine replace` moved a running node's data away, failed on the full disk, and left `aggregator.toml` empty.

**Cause.** Any error counted as silence, even the node's own refusal. The configuration was moved away before its successor was written.

**Fix.** `replace` and `lost` refuse if the node gives any answer at all, and ask a silent one four times. `replace` copies the old configuration,
replaces it atomically, and moves the data last.

**Test.** `mishaps::a_machine_that_refuses_for_a_full_disk_is_not_taken_for_lost`, in `commands`. No test fills the disk under `replace` itself.

**Cost.** Both commands take four seconds for a frozen machine, in place of one.

## The attempt to break it
By reading: each step of `replace` can be repeated after a failure. No disk was filled under it.
