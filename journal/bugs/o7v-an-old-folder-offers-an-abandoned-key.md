# O7v: an old copy of the folder can put an abandoned gateway key on offer

Found by an independent tester, in the attempt to break the fix of [O7t](o7t-an-old-folder-offered-a-replaced-key.md).

**How it showed.** A key was added, and the folder was copied. Another key was added and offered in its place. `tally gateway offer` in the copy then succeeded, and once the ledger had its files, it offered the abandoned key. Uploads were still saved.

**Cause.** The command refuses only a key that the log has offered. Each folder's file then lists the other's key as replaced.

**Fix.** This was the fourth fix to one mechanism, so the mechanism went. [The configuration](../one-configuration.md) says which key is on offer and which comes next.
`tally gateway add` sets the next, and `tally gateway offer` can only promote that one. No file names a key to the ledger any more.

**Test.** `mishaps::a_copy_of_the_folder_cannot_offer_a_gateway_key_that_was_abandoned`, in `commands`. It was the known issue's test, and its body is unchanged.

**Cost.** `tally gateway add` needs a running ledger.
