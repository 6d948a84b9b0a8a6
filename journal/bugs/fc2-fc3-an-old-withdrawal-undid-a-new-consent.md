# FC2, FC3: an old withdrawal undid a later opt-in

**Found by** an independent test of the fixes for browsers, before their release.

**How it showed.** A tab that was frozen just after `optOut()` opted the user out again when it thawed. So did a note that a crash brought back into `localStorage`. Both wiped a later opt-in's rows.

**The cause.** [FD3](fd3-a-frozen-tab-lost-an-opt-out.md) had turns repeat a withdrawal until one had seen to it, but nothing durable said that one had.

**The fix.** Each withdrawal has an id, which the turn that settles it stores. A deletion is skipped if its id is stored, and no consent is given until it is.

**The cost.** One more small transaction for each withdrawal.

**The test.** `tools/browser/sdk-tabs.test.js`: "keeps an opt-in when an earlier opt-out's tab thaws".

**What else was considered.** Comparing the times of the two choices needs no list, but a clock that is set back would have a real opt-out ignored.
