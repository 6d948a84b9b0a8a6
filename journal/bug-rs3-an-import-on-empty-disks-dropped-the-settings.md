# RS3: an import on empty disks dropped groups, tokens and columns

Found by an independent test of `0a02a54c`.

**How it showed.** At the ledger's step of the upgrade from 0.1, its replicas started on empty disks. The log came back and `tally status` passed, but an added group, an API token and a column were gone. After 32 hours, 28 of 35 releases had not come.

**Cause.** Release 0.1 kept those in a directory beside the log, and each front kept a copy to give back. The import took a missing directory for an empty one, and nothing read the fronts' copies.

**Fix.** A folder vouches for the directory only if it reaches the end of the log. Otherwise the import waits for a front's copy that has every group of the log. Fronts of both releases give theirs, and the ledger checks each one's HMAC.
It then listens for two seconds more, and merges all that come. If no copy is left, `tally refill-ledger --settings-lost` goes on without.

To import at once and merge copies later was the other way. The document keeps none of the serials by which weights and schemas were merged, so a late copy could have undone a later change. Days would also have been settled without the missing groups.

**Tests.** `released::directory::`, in `commands`.

**Cost.** Every import takes two seconds longer. A deployment that never changed its directory has no copies, so on empty disks it needs the command.

**What it does not cover.** If the ledger's disks are lost, the only front that runs has an old disk, and a front with a newer one is down, then tokens and columns of the time between are dropped.
`known_issue_rs3_` shows that. A later plan was to wait for the operator's word whenever the deployment has several fronts, going by the directory's `powers`. But 0.1 listed a node there only once its powers had changed,
and nothing else tells the ledger how many fronts there are. To wait for his word always would close the gap, and would make every such import manual. That was not built.
