# ED5: a request outlived its token

**Found by** an independent test of `0a02a54c`.

**It showed** as a job that was logged 135 s after its token was revoked, through one of 37 requests whose bodies came slowly. Meanwhile nobody else could log one.

**Cause.** A token was checked once, when the headers came. Four slow bodies took all the turns for jobs on their way in.

**Fix.** The check of every route repeats four times a second while its request lasts, and ends the request when it fails. One caller's bodies are read one at a time.
A check before each write to the ledger was the other way. It would have needed a call in every handler, and left the revoked requests holding their turns.

**Test.** `one_tokens_open_requests_are_few_keep_nobody_out_and_end_when_it_is_revoked`.

**Cost.** A sign-in that expires during a request gets 401, though the job may have been logged. Repeating the request is safe.
