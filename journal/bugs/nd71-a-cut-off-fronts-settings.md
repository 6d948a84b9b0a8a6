# ND71: the import went on without a front that ran, but was cut off

Found by an independent test of `c0738741`, in the fix of [RS3](rs3-an-import-on-empty-disks-dropped-the-settings.md).

**How it showed.** An upgrade from 0.1 had lost the ledger's disks. One front had an old copy of the settings. The other had the newest, and ran, but could not reach the ledger. `tally refill-ledger` succeeded, and a later API token was gone for good.

**Cause.** The command took a front's answer to mean that the ledger had its copy. The leader could also hear the operator's word from one replica, and miss a copy that only another had.

| Option | Verdict |
|---|---|
| The ledger counts the fronts that have given copies | Fronts of 0.1 share one token and give no name. Addresses do not tell them apart behind a proxy |
| Each front says whether the ledger took its copy | A replica forgets copies when it restarts, so that may no longer be true |
| **The command fetches the copies, and sends them with its word** | Chosen. No link between a front and the ledger matters, and whoever hears the word has the copies |

`--settings-lost` fetches them too, from the fronts that answer, and names the others. The ledger checks each copy's HMAC, as before.

**Cost.** One route at a front's status port. A front of 0.1 lacks it, so in this case the fronts must be restarted on this release before the command, which says so.

**Tests.** The two `released::directory::nd71_*` in `commands` failed before.
