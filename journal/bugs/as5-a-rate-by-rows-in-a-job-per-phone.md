# AS5: `a / (a + b)` was by rows in a job per phone

**Found by.** An independent test of `7b0cf15e`, in a trial.

**How it showed.** Two columns that are equal in SQL read 0.950 and 0.606, under a note that both were per phone.

**Cause.** Only one count over another became a rate. Any other quotient was arithmetic on the wide counts.

**Fix.** Any product or quotient in which the number of rows cancels out is worked out from the counts' means (`quotients.rs`). Phones send those already, so this is done when a release is read, and mends logged jobs and their past releases.
Tests inside it, as in `IF(n > 100, …)`, stay on all rows. `n * a / b` could mean two rates, so it is refused, and a logged one is marked `may_be_miscompiled`.
The same mistake made a job per phone unasked, if such a quotient stood beside a percentile. That job is now by rows, as it is with `a / b`.

**Wrong guess.** Rewriting the terms in the compiler would have left logged jobs wrong. Rewriting every division would have turned `n / uploads` into 1.

**What the fix broke,** as a test of it found (FE2, FE3). A sum took the greatest power of its parts, so `(n - uploads) / n` was a rate, and read 0 whatever the data. A sum of unlike counts is now the side of no rate.
And `n * a / b` beside a percentile was refused for a `per = 'phone'` that its SQL lacked, as was `a / SQRT(n)`. The first is by rows there, and the second is no rate anywhere.
A logged job with a percentile and such a rate has means whether or not its SQL asked for them, and the fix turned its right 0.86 into 0.50 (FE4). It now stays by rows and is marked `may_be_miscompiled`, and an amendment with the same SQL replaces it. New jobs that do ask name revision 5.

**Cost.** Those columns of logged jobs change their values.

**Tests.** In `results`, `meaning::a_rate_per_phone_is_per_phone_however_it_is_written` and the three that follow it.
