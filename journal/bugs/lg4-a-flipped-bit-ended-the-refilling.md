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

## LG4b: the file `registers`

A keeper read that file only when it started, or when it was asked for old entries. So rot could gather unseen at every keeper, until a power cut restarted them all.

Now it checks every synced frame, at 1 MiB a second, with ten minutes between passes (`lib/register/src/disk/scrub.rs`). Damage makes a compaction due, which writes a new file from memory while votes go on.
If the damage is in old entries that memory no longer has, that compaction fails as it always did, and the keeper copies the others.
We did not treat damage as a failed write, which would have been shorter, since answers would then wait for the new file.

**Test.** `a_running_keeper_mends_rot_anywhere_in_its_file_and_leaves_a_whole_one_alone`, in `register`. This too reads through the kernel's cache.
