# PV1, PH10: the history hid an answer that was sent, and kept one that was not

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** It said "held its answer back" of full counts and a domain that were sent. After domains were turned off, it still held one from an upload that never left, and said that this was sent.

**Cause.** One flag stood for holding back all of an answer, and only its narrow counts. Uploads that ended outside a check-in were never reported to the history.

**Fix.** An answer with cohorts is listed. An upload that never left says so, and is removed once domains are turned off.

**Test.** `pv1_` and `ph10_` in `sdk`.

**Cost, and what is left.** Format 2 did not tell an unsent upload from a refused one, so its entries stay until they make way.
