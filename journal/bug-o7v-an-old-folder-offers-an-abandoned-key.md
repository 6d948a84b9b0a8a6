# O7v: an old copy of the folder can put an abandoned gateway key on offer

**This bug is open.** Found by an independent tester, in the attempt to break the fix of [O7t](bug-o7t-an-old-folder-offered-a-replaced-key.md).

**How it showed.** A key was added, and the folder was copied. Another key was added and offered in its place. `tally gateway offer` in the copy then succeeded, and once the ledger had its files, it offered the abandoned key. Uploads were still saved.

**Cause.** The command refuses only a key that the log has offered. Each folder's file then lists the other's key as replaced.

**What would fix it.** The command could refuse whenever the log's newest key is not among the folder's own, unless the folder's key was added since. This has not been tried.

**Test.** `known_issue_o7v_a_copy_of_the_folder_cannot_offer_a_gateway_key_that_was_abandoned`, in `commands`, is expected to fail. `make known-issues` runs it.
