# K2e: a close that arrived late left acknowledged uploads out of a release

**How it showed.** On real processes, with two groups. One started on empty disks and called the later slots of its lost key `unused`, but that request was held up on its way to the ledger.
The group's good disks came back, and two hours later it saved an upload under that key. Then it went down, and the old request arrived. The other group released the hour with one of its two acknowledged uploads, and no mark.

**Cause.** [K2d](k2d-a-shut-out-copy-closed-the-others-keys.md) made a group ask the witnesses before it logs a close. Nothing bounded the time from that answer to the append, which a frozen process or a slow network can stretch without limit.
A late `lost` is safe, and so is a late `frozen`, which moves the watermark, so that a later start gives that slot up. But a later start that holds the key goes on to use the very slots that were called `unused`, and releases do not wait for those.

**Fix.** The ledger fences such closes. The group says how many entries it had read before it asked the witnesses, and the ledger's state machine refuses the append if any watermark of that group has been logged since.

A start that lacks the earlier generation's watermark takes over the register, logs one more watermark, and reads that back before it counts. So the close is either before that watermark, and is read, or after it, and is refused.
The earlier generation cannot try again, since the witnesses no longer confirm it.

That leaves a start which lacks nothing. It holds a key that the earlier generation lacks only if it made one, and that matters only if it did so before it took over the register. Such a start now logs the further watermark too (`History::note_new_key`).

**Tests.** `f13_a_late_close_from_an_earlier_start_leaves_no_upload_out_of_a_release` in `attacks`, and `f13_a_copy_that_made_a_key_before_it_took_over_counts_nothing_until_it_has_read_the_ledger_again` in `aggregator-host`.
Both failed without the fix, and pass with it. The second shows only the missing wait, and no short release was produced that way. The planted bug is `late-close-not-fenced`.

**Cost.** The ledger has a new route, `POST /v1/entries/{group}/{read}`, and a new command, which changes the format of its Raft log. A close that meets one of its group's own watermarks is sent again.
A cold start that makes a key before it has the register logs one more entry before it counts.

**Other runs.** With the fix, the tests of `attacks` passed, as did 30 new seeds of the simulator's deployment with `lost-majority`. The planted bug was not run through `planted-bugs/run`.

## The attempt to break it

Its tests were run again, and pass. With `late-close-not-fenced` applied by hand, beside K2f's planted bug, the first fails with a short release. No existing test was changed by the fix. The fence itself held, by reading, against late, repeated and reordered closes, and against a ledger that drops or refills its last entries.
Then each thing that a group writes outside itself was taken in turn.

| Write | If it is late, repeated or from a stale copy |
|---|---|
| A watermark | It did not name one history, since a cold start can inherit entries that were never committed. That gave a short release on real processes, and is fixed as [K2f](k2f-uncommitted-batches-hid-a-rollback.md) |
| A key | A copy that was shut out still gave new ones, which cost slots. That was shown on real processes, and is fixed as [K2g](k2g-a-shut-out-copy-gave-new-keys.md) |
| A close | `unused` is fenced. `frozen` has moved the watermark first. `lost` overrides the others, and the log refuses a charge that follows it. Only read |
| A release's entry | The log charges a range once. If a stale copy wins, its counts were whole, and the other copy gives up its open slots. Only read |
| A partial aggregate | It is given only if every slot was closed there just as the ledger says. Only read |
| A release's numbers | They are stored under the hash that was charged. Only read |

The sentence above, that a start holds a key which the earlier generation lacks only if it made one, was wrong. It can inherit one from an entry that was never committed, and K2f's fix covers that.
[K2j's fix](k2j-a-key-was-called-unused-at-an-old-watermark.md) has since replaced both rules about keys.
