# O7t: `tally gateway offer` from an old copy of the folder put a replaced key back on offer

**How it showed.** An independent tester tried to break the fix of [O7s](o7s-an-abandoned-gateway-key-passed-for-the-newest.md), which caused this. A key was replaced, and the command was then given in a copy of the folder from before that. The old key was offered again.

**Cause.** The command listed every other key of the log as one that its own replaces, even those that came later.

**Fix.** It refuses if the log has offered its key, and a newer one since.

**Test.** `a_copy_of_the_folder_cannot_offer_a_gateway_key_that_was_replaced` in `commands`, which failed before the fix. The tester's script holds with it.

**Cost.** None.

## The attempt to break it

An independent tester found [O7v](o7v-an-old-folder-offers-an-abandoned-key.md), which this fix misses.
