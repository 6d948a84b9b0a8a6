# FD5: `<=` and `>=` were read as `<` and `>`

Found by an independent test of `7b0cf15e`.

**How it showed.** `median <= 2` raised nothing for three releases of `2 (2 to 2)`.

**The cause.** The parser dropped the `=`. Writing the test showed a second fault: an exact number that was back at its limit counted as no evidence, so its alert went on for eleven releases.

**The fix.** A watch has `or_equal`, and one function says whether a number meets it. New kinds of `When` were rejected, since an earlier front would find such notes unreadable. Moving the limit by one unit in the last place was rejected too: the text would say "under 2" of a 2. A job that is already logged has no record of its `=`, and must be amended.

**The cost.** A new note, which earlier programs pass over.

**The test.** `a_number_at_its_limit_meets_only_a_condition_with_an_equals_sign` and `an_alert_ends_once_an_exact_number_is_back_at_its_limit`, in `lib/results/src/alerts/tests/limits.rs`. It failed without the fix.
