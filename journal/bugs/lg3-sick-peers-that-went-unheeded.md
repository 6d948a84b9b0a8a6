# LG3, LG5, LG8, LG10, LG11, RS8, RS13, RC4, DL10, ED11: small faults around one sick machine

Found by independent tests of `0a02a54c`, and by reading it (DL10). LG5 is also RC5, and LG3, LG10 and LG11 bear out the leads DL3, DL5 and DL2.

| Id | How it showed | Cause | Fix, and its cost |
|---|---|---|---|
| LG3 | With one group down and one proposer cut off, a day was never offered | Each takeover began the wait for that group again | A proposer keeps its waits. The rivalry itself goes on |
| LG5 | A front that was cut off called a new token wrong | It ignored that its read had failed | It says 503 unless a read that began after the request was confirmed. So a wrong token gets 503 too, while the ledger is slow |
| LG8 | A leader that witnesses refused with 429 kept the lead | Any answer counted as reaching them | A round without a quorum is a failure of its duty |
| LG10 | A keeper that could write no watermark was ready | Those writes were not noted | They are, and so is one that hangs. A failure shows until the next write |
| LG11 | A keeper's failed rewrite kept its witness's disk full | The draft stayed | It is removed, and none is begun that would leave under 64 KiB (`lg11_` in `register`) |
| RS8 | An endorser was told that nothing was due | It went by the first front, which was cut off | It asks every front, and refuses a log that phones would call stale |
| RS13 | A witness on 0.1 kept no entries, and the status passed | The leader spoke of keepers only without a quorum | It names each whose last call failed |
| RC4 | A front with a dead disk did not start | Only a full disk was borne | Every error of the disk is. [So is a hang, now](../every-role-every-sickness.md) |
| DL10 | Lost entries would not be fetched from a group whose first node was empty | The first answer ended the search | Each aggregator is asked |
| ED11 | A model's file of just over 64 MiB was logged, and no phone could get it | The limit was a release's, which is 8 KiB more | The command and the front apply the phones' limit |

**Tests.** `sick_peers::` in the ledger's `cluster` (RS13, DL10), `sick_peers::` in `commands` (LG5, LG10), and unit tests beside the code (LG3, LG11, RC4, ED11).
LG8's is `a_leader_whose_checkpoints_…` in the ledger's `cluster`, and RS8's is `endorsing::an_endorser_reads_the_newest_log_…` in `commands`.

**Tried for LG12, and taken back.** Two witnesses that are 19 minutes fast move witnessed time while a third restarts. To hold a divided quorum to five minutes stopped that in a unit test.
But `witnessed_time_never_goes_back_though_clocks_differ` needs just such a quorum, 17 minutes ahead, to be published. [A later fix](lg12-whose-clocks-move-time.md) replaced that test.
