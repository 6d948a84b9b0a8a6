# G13: the planner logged an entry so long that every witness refused the log

Found by the independent review of `998b8ca`.

**How it showed.** After a trial endorser had endorsed 2,000 builds, its renewal passed 64 KiB, and no witness cosigned again.

**Cause.** The planner's entries skipped the check on size, and a renewal listed all that the endorser had ever endorsed.

**Fix.** The state machine logs no entry of a length that witnesses refuse, whoever proposes it. A renewal is split into statements of 1,024 subjects.

**Tests.** `no_entry_is_planned_or_logged_that_witnesses_would_refuse_to_keep` in `ledger`.

**Cost.** None.

## The attempt to break it

By reading: every command that appends goes through the one check of length. Nothing was found.
