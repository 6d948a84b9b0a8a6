# OP86: the status passes while a Raft group cannot reach one keeper

An independent test found it. It is open, and has had no attempt. `known_issue_op86_*` in `accidents` shows it.

**How it shows.** A firewall drops the aggregators' packets to one keeper. `tally status` passes, so the operator restarts another, and the group gives no receipts until that one is back. Nothing is lost.

**Cause.** A replica's host names the keepers that fail only once it lacks a quorum.

**The fix to try.** Report a keeper whose calls have failed for ten seconds, as nodes do. That changes the status wherever a witness is down, or is another party's program, so the tests of outages and of upgrades must be run with it.

## OP82
The same test found that a cold start marks its hours `unverified` while the group's leader is still of `0a02a54c`, although the keepers have been upgraded. By reading, that leader answers no keeper's challenge, so none can vouch for it.
Only the changelog could be mended, which had said that upgraded keepers are enough.
