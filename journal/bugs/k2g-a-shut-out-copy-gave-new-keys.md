# K2g: a copy that was shut out still gave new keys

**How it showed.** On real processes, a copy of a group started later and took over the register. The earlier copy was then asked for a new key, and gave one. Once that was logged, the later copy, which lacked it, reported its first two hours lost.
No upload had been lost. For as long as the ledger dialled the earlier copy, each new key would have cost the releases of the hours in which it was offered.

**Cause.** Receipts and closes waited for the witnesses, and keys did not.

**Fix.** A group gives a key that it has not read in the ledger only after three witnesses say afresh that they hold its watermark (`key`, in `host_api.rs`).

A start that has yet to read the ledger cannot ask the witnesses, and gives keys as before. It cannot learn that a key was called unused, so it makes no second key for the same terms.
And a key that was given just before the other copy took over can still be logged afterwards. In both cases the slots are reported lost, and no numbers are wrong.

**Test.** `f13_a_group_that_a_running_copy_has_shut_out_gives_the_ledger_no_new_key` in `attacks` failed without the fix, and passes with it.

**Cost.** Until a key is logged, each request for it waits for one round of calls to the witnesses. A group that reaches fewer than three gives no new key. It could give no receipt under it either.

## The attempt to break it

It was only read, and nothing was found. Taking over the register needs no key, so a request that waits for that cannot hold it up. The ledger gives each replica two seconds, and asks again, so one that cannot reach the witnesses only delays a key.
No release is short without this fix: [the model](../retired/what-a-watermark-promises.md) gives keys without asking the witnesses. No existing test was changed by the fix.
