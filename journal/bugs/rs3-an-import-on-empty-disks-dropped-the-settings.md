# RS3: an import on empty disks dropped groups, tokens and columns

Found by an independent test of `0a02a54c`.

**How it showed.** At the ledger's step of the upgrade from 0.1, its replicas started on empty disks. The log came back and `tally status` passed, but an added group, an API token and a column were gone. After 32 hours, 28 of 35 releases had not come.

**Cause.** Release 0.1 kept those in a directory beside the log, and each front kept a copy to give back. The import took a missing directory for an empty one, and nothing read the fronts' copies.

**Fix.** A folder vouches for the directory only if it reaches the end of the log. Otherwise the import waits for a front's copy that has every group of the log. Fronts of both releases give theirs, and the ledger checks each one's HMAC.
It then listens for two seconds more, and merges all that come. If no copy is left, `tally refill-ledger --settings-lost` goes on without.

To import at once and merge copies later was the other way. The document keeps none of the serials by which weights and schemas were merged, so a late copy could have undone a later change. Days would also have been settled without the missing groups.

**Tests.** `released::directory::`, in `commands`.

**Cost.** Every import takes two seconds longer. A deployment that never changed its directory has no copies, so on empty disks it needs the command.

## The rest: a lone front's old copy
If the only front that ran had an old disk, and one with a newer disk was down, the tokens and columns of the time between were dropped. Nothing tells the ledger how many fronts there are: 0.1 listed a node under `powers` only once those had changed.

**Fix.** The operator's topology does know. So an import that has only fronts' copies waits for `tally refill-ledger`, which refuses until every front answers.

**Test.** `released::directory::rs3_*`, which was the expected failure. **Cost.** One command, in an upgrade from 0.1 that has lost all the ledger's disks.
