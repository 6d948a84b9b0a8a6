# DL13: one dead relay of two cost phones their check-in

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** 3 and 7 of 12 once-a-day phones said `unreachable` after one request.

**Cause.** A connection tried one address, and only an unanswered upload was retried.

**Fix.** Both connections try every address, and those that failed lately last. The day's first check-in retries whatever may pass.

**Test.** `dl13_` in `sdk`, and `test_dl13_` in `phones.py`.

**Cost, and what is left.** An offline phone spends its spare seconds once a day. Kotlin's failover has no test.
