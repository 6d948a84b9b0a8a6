# LG2, DL6, RS10: slow witnesses stopped revocations, releases and the import

Found by two independent tests of `0a02a54c`, and by reading it (DL6).

**How it showed.** With two witnesses 0.55 s away, `tally token revoke` failed, and at 1.1 s so did releases and the API (LG2). With two on lines of 1.5 Mbit/s, the import of a log of 5 MB never ended (RS10).

**Cause.** A read of the configuration takes up to two round trips to the keepers, and callers allowed one second. A page of entries had up to 4 MiB, and 20 s to arrive.

**Fix.** A caller still tries the next replica after a second, but goes on waiting for the first for as long as the ledger may take. Pages are sent in pieces of 256 KiB. Keepers accept the same sizes as before.

Simply to allow eleven seconds would have made a frozen replica cost that much. For the same reason the caller stops waiting once all have been asked and one has refused: the leader may be the frozen one, and its successor is then a moment away.

**Tests.** `slow_lines::a_token_is_revoked_…` in `commands`, and `a_long_list_travels_in_pages_…` in `register`.

**Cost.** A slow request is made at every replica. A keeper that is refilled takes sixteen times as many round trips.

## Round trips of over two seconds
A call to a keeper still had two seconds, so a longer round trip stopped the ledger. A longer limit for all would delay the news of every silent keeper, and doubling it after each failure would delay the return of one whose packets were dropped.

**Fix.** A call is given three times the time of the last that was answered, if that is more. After a timeout, one `Hello` at a time may take 20 s, which measures a far keeper. A silent one answers none, and keeps its two seconds.

That alone left the test failing. The holder also trusted a confirmation for three seconds, which is less than such a commit and the pause before it, and now adds what the last commit took. And the operator's appends follow a round at the keepers, but were given only three seconds.

**Test.** `lg2_*` in the ledger's `cluster`, which was the expected failure. **Cost.** One more connection to a silent keeper. A witness still has five seconds to cosign, and the operator's round five, so round trips of about that long still stop them.

That limit was wrong, and [commands still failed](nd72-far-keepers-failed-commands.md).

Beside it, `kd26_` shows that the ledger connects and logs with all its witnesses 700 ms away. KD26's check-ins were not played again.
