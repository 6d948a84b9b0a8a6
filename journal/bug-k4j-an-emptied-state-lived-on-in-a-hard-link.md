# K4j: a state that was replaced by an empty one lived on in a hard link

**How it showed.** A state had a hard link as its backup, and was then replaced by an empty file, as when a phone opts out on a full disk. After a later write the link was moved back, and the old meter was believed.

**Cause.** The write of an empty state took a short cut, and so neither emptied the old file nor removed its stamp.

**Fix.** It now takes the same path as any other write of the state, but makes no identity and no stamp, so it still needs no room.

**Test.** `a_state_that_is_replaced_by_an_empty_one_is_gone_from_a_hard_link_too`, in `sdk`, failed without the fix.

**Cost.** None.

## What is left: K4k

If the process is killed between the rename and the emptying of the old file, a hard link keeps that file whole, and no later write can reach it. [K4b's page](bug-k4b-a-restored-folder-gave-a-second-budget.md) noted this, but it had no test, and the README said that every restore of files is noticed.
`known_issue_k4k_a_hard_link_to_a_state_that_a_killed_write_replaced_is_not_believed` shows it, with the killed write made by hand.

Systems without times of creation notice it, since the next write frees every old stamp. A stamp on every system may therefore close it. That has not been tried.
