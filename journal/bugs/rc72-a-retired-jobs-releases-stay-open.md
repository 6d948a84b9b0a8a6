# RC72: a retired job's later releases were said to come

**Found by** an independent check of clients' records at `ae1dd5fa`, on both cores.

**It showed** when a job of 28 days was retired on its first. Its fifth day's release answered `409 open`, and `tally release get --wait` waited. Each release turned to `410 not_collected` only once it was due.

**Cause.** `Catalog::standing` goes by offers alone, and until a release is due a new offer might name the job. The front passed that on, though it knew of the retirement.

**Options.** A 410 is final, and an offer that was planned just before a retirement can be logged just after it. None of the first three was built.

| Option | |
|---|---|
| Go by the front's configuration | It can be ahead of the front's copy of the log, which may then lack an offer that names the job |
| Go by the retirement's entry alone | That misses the offer that was under way |
| Have the ledger refuse such an offer | An older proposer would still log it |
| **Go by the entry, and allow for one offer** | Chosen |

**Fix.** A retired job's release is `not_collected` if no offer for its hours names the job, and none still can. The ledger refuses a planned offer if another has got ahead of it, and plans only today and tomorrow.
So none can once any offer follows the retirement in the log, and until then none can from the day after tomorrow on. `--wait` now says so if no release at all will come.

**Cost.** Suppose that a job is retired before any offer names it. If it starts the day after tomorrow, its first day reads `open` again between midnight and the ledger's next offer, which is usually a moment.
A day that an offer had named stays `open`, since phones may have seen that offer. It is then released, and charged, with its hours missed. An operator who logs an offer by hand can still bring a retired job back.

**Test.** `rc72_`, in `commands`. Its first form was the expected failure.
