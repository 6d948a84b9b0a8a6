# G11: a large blob that was stored could never be read

Found by the independent review of `998b8ca`.

**How it showed.** 40 MB were stored over 50 Mbit/s, and reading them back timed out. The largest blob was refused as too long on any link.

**Cause.** A read had 5 s whatever the size, and the client's limit on an answer was 8 KiB below the largest blob.

**Fix.** A reader asks for the size first, and then allows the same 1 MiB a second as a writer has. Its limit is the largest blob.

**Tests.** `the_largest_blob_can_be_read_over_a_link_that_takes_longer_than_a_small_one_may` in `ledger`.

**Cost.** One more round trip to the ledger for each blob that is read.

## The attempt to break it

By reading: the size is rounded up and capped, and a missing one allows the longest time. Nothing was found.
