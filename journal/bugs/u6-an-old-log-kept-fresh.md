# U6: one lying witness kept an auditor on an old log for ever

Found by the independent review of `998b8ca`.

**How it showed.** Thirty days on, an auditor was shown an old tree, took it to be 0 s old, and found nothing.

**Cause.** The audit judged a checkpoint's age by witnessed time, which is the median of its cosignatures. A liar and one honest witness that is told of no
growth give two fresh times, and an old cosignature makes the third.

**Fix.** The audit goes by the oldest of the newest quorum of cosignatures. Witnessed time itself is unchanged, since one liar could otherwise date a checkpoint
far back.

**Tests.** `a_liar_and_a_witness_that_is_kept_in_the_dark_cannot_keep_an_old_checkpoint_fresh` in `commands`.

**Cost.** An honest log is `stale` while two witnesses' clocks are over 36 hours slow.

## The attempt to break it

By reading: repeated cosignatures of one witness count once, and a fourth that is old does no harm. Nothing was found.
