# Verdicts on late uploads

**Problem.** A retry that came after its slot's close was told `closed`, which does not say whether an earlier copy counted. So the phone had to drop that day's events, or risk counting them twice.
Android and iOS put retries off for hours. With the front down three times for twelve minutes, and retries up to six hours late, 198 of about 6,000 check-ins were lost that way. With prompt retries none was.

**Choice.** The group looks the upload up in its day's table of ids, and says `saved` or `refused`. `refused` already meant "it does not count". A fourth code would look forged to phones in the field, which would then send the same upload until it expired.

| Option | Why not, or why |
|---|---|
| Keep slots open for three days | Every release would come three days late, or be drawn twice at twice the cost in privacy |
| Count a late upload in a later slot | Clones could each count it in another hour, and all be released |
| Leave the enclave unchanged. The host keeps digests of ciphertexts, and has a scratch state write the receipt | An empty state says `saved` to anything. But nothing makes that enclave say `refused` to a good upload, short of another upload with the same token, which no host can seal. `saved` alone is worth nothing to a phone, which drops its events after `closed` too |
| Have `Count` itself look up an upload for a closed slot | No new request. But the enclave does not know whether its state is the one that the ledger's close names. It would say `refused` by default, and only the host's holding that back would prevent a double count. A host of 0.1 would not |
| **A separate request, `LookUp`, that the host makes only when it is safe** | The default stays `closed`. The commands in Raft's log and the checkpoints are as they were. An enclave of 0.1 refuses the request, and its `closed` stands |

**When it is safe.** A close's mark is a hash of fresh random bytes and the state's watermark. So a state whose close equals the witnessed ledger's is the one from which the slot is released, and the same test already guards partial aggregates.
Until the ledger has a close, the upload is told to retry: another copy of the group may yet close the slot with that upload in it. If the ledger has another close, or calls the slot lost, the answer is `closed`.

The host finds late uploads by the first byte of their receipts, after the commit. Sorting them out before opening would spare them the commit, but would miss a batch that is ordered just behind the close, and so need both paths.

**For how long.** A day's ids used to go when its last slot closed, which would have left an upload of 23:30 with no verdict at all. They now stay as long as the key that opens the upload, to the end of the next day. That is 24 to 47 hours after the slot.
At first an upload that was opened just before that moment, and looked up just after, was told `closed`: the check of the promises saw six, one of which had been told `saved`. It is now treated as if its key had gone.
The key is not kept longer: its expiry is what stops a later intruder, with old disks and recorded uploads.

**Cost.** The table holds two days at its peak and not 25 hours: 1.2 GB over all groups for 40 million phones a day, in place of 0.6 (reckoned, at 15 bytes each). A restart reads as much more back from the disk.
A batch with a late upload has its records unsealed once more. Other batches pay only for a look at each receipt's first byte.

A dishonest host can now get `refused` for an upload that was counted, from a second state. The phone then sends those events again, and is charged again. So he can cause a double count, as he could always cause a loss, but no loss of privacy that was not paid for.

**Tests.** `state::tests::verdicts` in `aggregator-host`, and `f4_uploads_that_race_a_close_are_counted_or_refused` on real processes, which now demands that the count equal the receipts exactly.
The planted bug `verdict-before-the-ledger` trusts the state's own close.
