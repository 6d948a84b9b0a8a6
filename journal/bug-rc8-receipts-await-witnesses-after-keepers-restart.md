# RC8: on nodes, receipts do await witnesses, once two keepers have restarted

Found by an independent test of `0a02a54c`. **It is open**, and no fix was tried. `known_issue_rc8` shows it.

**Kind:** outage, and a false statement. **Takes:** two witnesses down, and meanwhile restarts of two keepers, one at a time. Nodes only.

**Seen.** Keepers are separate. With two witnesses down, uploads are saved. Keeper 1 restarts and is ready, and then keeper 2. All four run on whole disks, but 0 of 10 uploads are acknowledged in 70 s. `tally status` fails.

**Promise:** D53 ("with separate keepers, receipts await three keepers and no witness"; only cold starts are excepted). By the code, D21 fails likewise while the ledger is down; that was not run. `docs/segments.md` gives the rule behind this, but `docs/witnesses.md` and operations do not give its effect.

**Cause.** Only the keeper processes that a segment names count toward its quorum (`lib/segment/src/appender.rs`, `named(&open.keepers)`). To name the new ones takes a witnessed `Open` (`writer.rs`, `follow_opening`).

**Repeated:** 3 of 3. **Control:** with no restart, 10 of 10. With the same restarts on Raft (`RC8.py raft`), 10 of 10.

**Fix to try.** The rule guards safety, so the honest fix may be to narrow D53 and D21, and to have `tally status` warn against restarting a keeper while the ledger publishes nothing.
