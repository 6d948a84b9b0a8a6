# RC9: behind a narrow line, a page of the log never fitted its timeout

Found by an independent test of `0a02a54c`.

**How it showed.** With a log of 1.1 MB and a line of 4 Mbit/s, a front that restarted never served again.

**Cause.** A page is 1 MiB, and the whole call had 1.5 s. Every retry asked for the same page.

**Fix.** Calls to the ledger, between proposers and from them to aggregators get more time while their answers keep coming at 32 KiB a second. A silent replica is left as early as before.

**Test.** `narrow_lines`, in `lib/transport`.

**Cost.** A replica that answers steadily and slowly is waited for, though another may be quicker.

**What it does not cover.** A page that fails at every replica still drops the earlier pages of that reading.
