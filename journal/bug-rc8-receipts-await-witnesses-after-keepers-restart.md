# RC8: on nodes, receipts do await witnesses, once two keepers have restarted

Found by an independent test of `0a02a54c`. **It is open**, and no fix was tried. `known_issue_rc8` shows it.

**Kind:** outage, and a false statement. **Takes:** two witnesses down, and meanwhile restarts of two keepers, one at a time. Nodes only.

**Seen.** Keepers are separate. With two witnesses down, uploads are saved. Keeper 1 restarts and is ready, and then keeper 2. All four run on whole disks, but 0 of 10 uploads are acknowledged in 70 s. `tally status` fails.

**Promise:** D53 ("with separate keepers, receipts await three keepers and no witness"; only cold starts are excepted). By the code, D21 fails likewise while the ledger is down; that was not run. `docs/segments.md` gives the rule behind this, but `docs/witnesses.md` and operations do not give its effect.

**Cause.** Only the keeper processes that a segment names count toward its quorum (`lib/segment/src/appender.rs`, `named(&open.keepers)`). To name the new ones takes a witnessed `Open` (`writer.rs`, `follow_opening`).

**Repeated:** 3 of 3. **Control:** with no restart, 10 of 10. With the same restarts on Raft (`RC8.py raft`), 10 of 10.

An independent test of `63cddcec` then showed the case of D21, with the default placement (RC53).

## Options
These were weighed on paper, and none was built.

| Option | Verdict |
|---|---|
| A keeper that stops cleanly hands its identity to its successor | A backup of that disk would pass for the successor too, and lack later fences |
| Commit at all four keepers, of which two are named | A sealer can hear two named processes that then restart and forget, and the successor of a third. It asks no store, and misses the batch |
| The same, with sealers that list the stores sooner, or fence twice | It looks safe, but not beside sealers of an earlier release. And a third restart stops receipts again |

Once all four have restarted, a writer cannot tell whole disks from ones that lack a fence. Only the ledger, or a fence at the stores, could say.
