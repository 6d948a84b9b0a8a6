# X2c: strangers who asked for made-up blobs kept phones from a model

**How it showed.** While the ledger was frozen, twenty strangers asked a front for made-up hashes. A phone that asked for a model on the front's own disk got a 503.

**Cause.** All requests for blobs that are not in memory waited for the same turns, and a made-up hash holds one until the ledger answers. [X2b's fix](x2b-strangers-loaded-many-large-blobs.md) had cut those turns from eight to two.

**Fix.** One of the two turns is kept for the blobs that a model or a job in the log names. A front copies those to its disk unasked, so they seldom wait for the ledger.

**Test.** `mishaps::strangers_who_ask_for_made_up_blobs_keep_no_phone_from_a_model`, in `commands`. It failed as above before the fix.

**Cost.** Models and lists that are not in memory are loaded one at a time, and so are builds. Strangers can still hold up the download of a build that is not in memory.

## The attempt to break it

Its test was run again, and passed. By reading, a made-up hash cannot take the kept turn, and a blob in memory needs none. Three limits remain, and none was run:

- Strangers can ask for the blobs that the log names too. If those do not all fit in memory, they queue with phones for the kept turn, each for one read of the disk.
- If the log names a blob that the front has not yet copied, a request for it holds the kept turn until the ledger answers.
- A front that has not read the log since it started knows of no such blobs, so all requests share the other turn. It has no view to show phones then either.
