# K2j: a key could be called unused without the watermark moving

**How it showed.** On the state machine, which shows only the missing wait. No short release was produced. A leader that could not commit wrote a key. A copy of its disk had that key logged, and the leader then wrote that news too.
A second copy inherited both entries, while the group itself went on without the key, and called its slots unused. That copy lacked none of the group's watermarks, and had read its key in the ledger.
So it began to count without logging a further watermark, and [K2e's fence](k2e-a-late-close-left-uploads-out.md) would not have stopped the close.

**Cause.** The later start had to guess whether the earlier one lacked any of its keys. [K2f](k2f-uncommitted-batches-hid-a-rollback.md) took a key that had been read in the ledger for one that was committed, but that reading can be uncommitted too.

**Fix.** The guess is gone, and with it `History::note_new_key`. The group moves its watermark whenever it reads in the ledger a key of its own that it lacks (`State::read_entry`), and only such a key is ever called unused.
A later start then either lacks that watermark, and so logs a further one, or descends from that state, and so [can never hold the key](k2i-a-key-came-back-without-its-counts.md).

The same change was tried once before, and taken out because a test in `attacks` then found a whole hour reported lost. That was a bug of its own, [K2k](k2k-a-shut-out-copy-logged-its-watermark.md), which is now fixed.

**Tests.** `f13_a_copy_that_inherited_a_key_and_the_news_of_it_counts_nothing_until_it_has_read_the_ledger_again` in `aggregator-host` is the test that was expected to fail. The planted bug is `unused-at-an-old-watermark`.

The two tests before it, of a copy that made a key and of one that inherited an unlogged key, changed. They demanded the wait even if the earlier copy had never heard of the key, when no close can be on its way.
Now the earlier copy reads the key and calls it unused, and they demand the same wait. Their last upload is an hour later, for the reason below.

**Cost.** If the earlier of two running copies reads a key of the later one's before that has taken over, the later one now gives up all its slots that have begun, and not only that key's. It already did so if the earlier had been sent one upload. No format changes.

**Runs.** With the planted bug applied by hand, all three tests failed. With this fix and K2k's, the model's 1,000 seeds passed, as did the tests of F13 and of clones in `accidents` and `attacks`, and 60 new seeds of the simulator's deployment, half with `lost-majority`.

## The attempt to break it

It found nothing.

**Run.** With the new step taken out, all three tests above fail. The model's 1,000 seeds do not notice, so those tests are the only guard.

**Read only.** The two tests that changed are as strict about safety. They no longer demand a wait where the earlier copy has not read the key. If it reads the key afterwards, it must have a new watermark confirmed, and the takeover either meets that or refuses it.
A third start in between changes nothing, since the copy with the key lacks that one's watermark. The leader takes the new step for a sign that a front could commit, so an outage can count as time in service for one `outage_after_ms`.
