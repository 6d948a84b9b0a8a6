# LG4: a flipped bit at the issuer ended the refilling of its copies

Found by an independent test of `0a02a54c`.

**How it showed.** A bit flipped in the running issuer's file. Each witness and replica that was then replaced stayed empty, and `tally status` passed. After all seven, and a restart of the issuer, 100 of 100 accounts got a second token.

**Cause.** A failed read of its own file counted as the keeper's failure, and was tried again for ever. Only a start fetched the good lines back. Nothing reported a keeper that held nothing.

**Fix.** After such a read the issuer pauses, cuts its files at the damage, and catches up as at a start. It goes on in a new file, since a copy that it has not read may have more of the old one.
Its status names each replica and witness that lacks lines.

**Tests.** `issuers_copies::`, in `commands`.

**Cost.** Requests wait while it catches up.

**What it does not cover.** A copy that is lost between two of the issuer's checks shows up to five seconds late.

## Looking for rot

At first nothing read the copies, so damage was found only when one was needed. Now each holder reads one more page of 1 MiB every five seconds. A copy is cut off at damage, and the issuer sends the rest again. The test is `issuers_copies::lg4_*`.
A pass takes about 85 minutes for each GiB. It reads through the kernel's cache, so rot beneath a cached page is found only once that page has been evicted.
