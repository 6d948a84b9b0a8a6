# N5b: a stranger could make TallyUploadsLate page

**How it showed.** One late upload that was sent twenty times raised the count that the alert read by twenty.

**Cause.** The alert read the fronts' count of receipts that say `closed`. A front cannot see a token. Nor would it help for a front to drop copies, since one token can be sealed into any number of different uploads.

**Fix.** The enclave, which has checked the token by then, counts late uploads once for each nullifier, and so once for each token and day. Each replica reports that as `tally_late_uploads_total`, and the alert reads
the largest rate in each group. The count changes no verdict, and no snapshot holds it.

**Tests.** `fronts::a_stranger_cannot_raise_the_count_of_late_uploads_at_will` in `attacks` now reads the metric that the alert reads. `late_uploads_are_reported_once_for_each_good_token` in `aggregator-host`
seals one token again and again. Both fail if every late upload is counted. `deploy/alerts.test.yml` has a flood of `closed` that does not page.

**Cost.** A replica remembers up to 65,536 hashes, a few megabytes. It then forgets them all, as it does at a restart, and each can count once more. In a deployment without tokens, copies count once, but anyone
can pose as any number of phones, here as everywhere.

## The attempt to break it
`make oblivious` passes with this change to the enclave. Copies of saved uploads could still silence the alert, which is [N5c](n5c-copies-could-hide-late-uploads.md).
By reading, every verdict of `closed` passes through the new count, and the changed test is as strict: it demands exactly one where the old one allowed at most one.
