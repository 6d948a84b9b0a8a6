# G7: the audit passed a log with withheld entries if no witness answered

Found by the independent review of `998b8ca`.

**How it showed.** An auditor who was shown an old checkpoint got `withheld` while the witnesses answered, and a pass once three were out of reach.

**Cause.** A silent witness counted as one that was not ahead, and the operator can silence them.

**Fix.** If witnesses are asked, the audit passes only when a quorum answers and is not ahead. Otherwise there is no verdict. If it has found other faults it
still fails, with `undecided` beside them. A `witnesses.toml` that names none of the witnesses is refused.

**Tests.** `witnesses_that_are_kept_from_answering_leave_no_verdict_on_a_log_that_is_withheld` in `commands`.

**Cost.** An honest log gets no verdict while two witnesses are out of reach.

## The attempt to break it

By reading: silent witnesses, a list that names only some, and a liar among those that answer. None gives a pass with fewer than three that are level.
