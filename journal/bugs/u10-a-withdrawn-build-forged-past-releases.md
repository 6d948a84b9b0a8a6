# U10: a withdrawn build could forge past releases for ever

Found by the independent review of `998b8ca`.

**How it showed.** By reading. `tally release get` has no copy of the log, and takes the quote of any build or chip that was endorsed on or after a release's first day. A reader had no way to stop believing one.

**Cause.** Endorsements must go on vouching for the releases of their days, so their expiry cannot revoke anything here.

**Fix.** A reader lists builds and chips in `public/distrusted.txt`. The command line and `tally console` refuse a release that one of them quoted, or whose counts one of them held.
A reader who has not been told of the bad build is still exposed, unless he uses `tally audit release`, which compares the bytes with the log.

**Test.** `a_build_that_was_once_endorsed_forges_no_release_for_a_reader_who_distrusts_it` in `attacks`.

**Cost.** One optional file. That build's true releases are refused too.

## The attempt to break it

By reading only. A malformed list stops the command rather than being ignored. The console reads the list when it starts, so restart it after adding a line.

A later review found two gaps, which are fixed as [U10b](u10b-any-endorsed-build-forged-an-uncharged-release.md).
