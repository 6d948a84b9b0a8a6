# LG2, DL6, RS10: slow witnesses stopped revocations, releases and the import

Found by two independent tests of `0a02a54c`, and by reading it (DL6).

**How it showed.** With two witnesses 0.55 s away, `tally token revoke` failed, and at 1.1 s so did releases and the API (LG2). With two on lines of 1.5 Mbit/s, the import of a log of 5 MB never ended (RS10).

**Cause.** A read of the configuration takes up to two round trips to the keepers, and callers allowed one second. A page of entries had up to 4 MiB, and 20 s to arrive.

**Fix.** A caller still tries the next replica after a second, but goes on waiting for the first for as long as the ledger may take. Pages are sent in pieces of 256 KiB. Keepers accept the same sizes as before.

Simply to allow eleven seconds would have made a frozen replica cost that much. For the same reason the caller stops waiting once all have been asked and one has refused: the leader may be the frozen one, and its successor is then a moment away.

**Tests.** `slow_lines::a_token_is_revoked_…` in `commands`, and `a_long_list_travels_in_pages_…` in `register`.

**Cost.** A slow request is made at every replica. A keeper that is refilled takes sixteen times as many round trips.

**What it does not cover.** A call to a keeper still has two seconds, so a longer round trip stops the ledger.
`known_issue_lg2_` in the ledger's `cluster` shows that. A longer limit was not tried: it would delay the news of every silent keeper.
Beside it, `kd26_` shows that the ledger connects and logs with all its witnesses 700 ms away. KD26's check-ins were not played again.
