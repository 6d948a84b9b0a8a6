# PH2: the issuer could choose the moment of an upload

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** With the issuer paused for 8, 16 and 24 s, the daily work uploaded 5 to 14 s after its answer.

**Cause.** The daily work waited for the app's own `fetchTokens`, which never told the timetable.

**Fix.** Every request to the issuer bars the daily check-in, durably and before it leaves, until 15 to 60 minutes after its answer. Every check-in bars the fetch likewise.

**Test.** `ph2_` in `sdk`.

**Cost, and what is left.** `fetchTokens` can say `busy`. An app that calls `fetchTokens` and then `checkIn` itself still gets what it asks for.
