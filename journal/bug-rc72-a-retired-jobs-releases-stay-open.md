# RC72: a retired job's later releases are said to come

Found by an independent check of clients' records at `ae1dd5fa`, on both cores. It is open.

**How it showed.** A job of 28 days was retired on its first. Its fifth day's release answered `409 open`, and `tally release get --wait` waited. Each release turned to `410 not_collected` only once it was due. No number is wrong.

**Cause.** `Catalog::standing` goes by offers alone, and until a release is due a new offer might name the job. The front passes that on, though it knows of the retirement.

**Not built.** The front could say `not_collected` for a retired job's hours that no offer names. But it learns of a retirement and of offers separately, and a 410 is final. It must first know that it has read every offer from before the retirement.

**Test.** `known_issue_rc72_`, in `commands`.
