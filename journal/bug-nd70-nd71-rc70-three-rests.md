# ND70, ND71, RC70: what three fixes left

All three are open, and have had no attempt. Independent tests found them: the first two in the fixes of [RC8](bug-rc8-receipts-await-witnesses-after-keepers-restart.md) and [RS3](bug-rs3-an-import-on-empty-disks-dropped-the-settings.md), and the last at `ae1dd5fa`.

| Id | How it shows | Cause | The fix to try | Test |
|---|---|---|---|---|
| ND70 | With the ledger down, the four keepers restart in turn, 0.2 s apart. Idle nodes give no receipts until it returns. Nothing is lost | An idle writer probes once a second. If three restart in between, too few are left to clear them | A keeper is ready only two probes after its start | `known_issue_nd70` |
| ND71 | In an upgrade from 0.1 on empty disks, the front with the newest settings runs, but is cut off from the ledger. Its later tokens are dropped | `tally refill-ledger` asks only whether each front runs | [It is fixed](bug-nd71-a-cut-off-fronts-settings.md), in another way | `nd71_*` in `commands` |
| RC70 | On Raft, one client reuses a token. Every phone that inquires about that hour hears `closed`, and reports a lost day. No count is wrong | A command lists all its batch's digests, and one flag says whether the whole slot's list is exact | Keep the doubtful commands' digests apart, which changes the list's format | `known_issue_rc70_*` in `aggregator-host` |
