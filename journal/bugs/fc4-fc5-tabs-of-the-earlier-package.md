# FC4, FC5: tabs of the earlier package counted rows twice, and missed a withdrawal

**Found by** an independent test of the fixes for browsers, before their release.

**How it showed.** A new tab took the lock from an old one that was awake, whose turns then overlapped: 173 rows were sent of 171. And with full storage, an old tab uploaded a domain that a new one had turned off.

**The cause.** We had taken the check of versions to make old tabs safe. It does not help when both writers are one tab, and an old tab knows nothing of a mark that is deleted.

**The fix.** The database has format 2, with the same files. An old tab's calls then throw, and say to reload the page.

**The cost.** An old tab records nothing more, and its `optOut()` throws, until it is reloaded. A new tab that hears its withdrawal opts out for it (FG4), even if only domains were meant, since the message does not say. With no new tab open, the call only throws. A site cannot go back to the earlier package, which the state's format 6 rules out too.

**The test.** `tools/browser/sdk-tabs.test.js`: "takes over a profile of format 1 with full storage".
