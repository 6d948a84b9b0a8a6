# ND70, ND71, RC70: what three fixes left

[ND70](nd70-keepers-that-restart-unnoticed.md) and [RC70](rc70-a-spent-token-spoiled-a-list.md) are fixed, and have pages of their own. Independent tests found them: the first two in the fixes of [RC8](rc8-receipts-await-witnesses-after-keepers-restart.md) and [RS3](rs3-an-import-on-empty-disks-dropped-the-settings.md), and the last at `ae1dd5fa`.

| Id | How it shows | Cause | The fix to try | Test |
|---|---|---|---|---|
| ND71 | In an upgrade from 0.1 on empty disks, the front with the newest settings runs, but is cut off from the ledger. Its later tokens are dropped | `tally refill-ledger` asks only whether each front runs | [It is fixed](nd71-a-cut-off-fronts-settings.md), in another way | `nd71_*` in `commands` |
