# DC9: a rollout could not start again that day, or go on at the same share

An independent test of `7b0cf15e` found it.

**How it showed.** After `rollout back`, the same start was refused as "logged and retired". On a stage's last day, `widen` to the same percentage said "Logged", and the stage ran out.

**The cause.** The same request makes the same entries, and an entry is logged once. And the same percentage was always taken for a repeat.

**The fix.** A job of a new rollout whose entry is in the log already names the job before it, in the note `follows`. The same percentage begins a new stage on the last day of the present one. Otherwise the command says that nothing has changed.

**Two wrong guesses.** Looking only for *retired* entries misses a first stage that was amended before the rollback. It is not retired, so the start would have found it and logged no stage.
And a new stage on any day but the first would make a repeated command throw away the days that count towards the verdict.

**The cost.** `start` and `widen` make one more request, to tell a repeat.

**The test** is `deciding::a_rollout_starts_again_that_day_and_goes_on_at_the_same_share`.
