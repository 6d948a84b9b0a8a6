# RC8: on nodes, receipts do await witnesses, once two keepers have restarted

Found by an independent test of `0a02a54c`.

**Kind:** outage, and a false statement. **Takes:** two witnesses down, and meanwhile restarts of two keepers, one at a time. Nodes only.

**Seen.** Keepers are separate. With two witnesses down, uploads are saved. Keeper 1 restarts and is ready, and then keeper 2. All four run on whole disks, but 0 of 10 uploads are acknowledged in 70 s. `tally status` fails.

**Promise:** D53 ("with separate keepers, receipts await three keepers and no witness"; only cold starts are excepted). By the code, D21 fails likewise while the ledger is down; that was not run. `docs/segments.md` gives the rule behind this, but `docs/witnesses.md` and operations do not give its effect.

**Cause.** Only the keeper processes that a segment names count toward its quorum (`lib/segment/src/appender.rs`, `named(&open.keepers)`). To name the new ones takes a witnessed `Open` (`writer.rs`, `follow_opening`).

**Repeated:** 3 of 3. **Control:** with no restart, 10 of 10. With the same restarts on Raft (`RC8.py raft`), 10 of 10.

An independent test of `63cddcec` then showed the case of D21, with the default placement (RC53).

## Options
These were weighed on paper at first, and none was built.

| Option | Verdict |
|---|---|
| A keeper that stops cleanly hands its identity to its successor | A backup of that disk would pass for the successor too, and lack later fences |
| Commit at all four keepers, of which two are named | A sealer can hear two named processes that then restart and forget, and the successor of a third. It asks no store, and misses the batch |
| The same, with sealers that list the stores sooner, or fence twice | It looks safe, but not beside sealers of an earlier release. And a third restart stops receipts again |

Once all four have restarted, a writer cannot tell whole disks from ones that lack a fence. Only the ledger, or a fence at the stores, could say.

That last guess was wrong for keepers that restart in turn. The writer lives through each restart, and so do some of the keepers that it trusts.

## The fix
When a new process answers in a named seat, the writer reads the register anew (`ReadAnew`) from two processes that count. Then the new one counts too, and can clear the next. The code is `register::Succession`.

- Any quorum that had the old process also has one of those two. If that one has answered a sealer or a later writer already, the writer sees the ballot, and stops. A writer that is taking over also inherits the votes.
- If it has not, its stamp has now changed, as it does when a keeper joins. So no sealer can count its later answer with the old process's. That is what the second option above lacked. Sealers have always checked stamps, so those of earlier releases are safe too.

| Also weighed | Why not |
|---|---|
| The writer sends `Join` itself | It would see other owners' registers, and a broken host could keep the ledger's quorums from ever agreeing |
| It only watches the counts of joins rise | A rise may be a late join of the old process, and a new one need not reach both |
| Keepers pass a lineage to each other | Sealers could use it too. But it changes the summary's format, and each keeper's catching up |

The ledger [dates a lost seal](rc11-a-fast-clock-dates-a-lost-seal.md) by a later segment that names other processes. So a writer that needs cleared keepers takes only slots that have begun by its own log, and stops when that log shows such a segment.

**Tests.** `receipts::rc8_*` in `nodes` failed before. Four `stories::rc8_*` in `model-check` give the shortest orders of steps for the two rules, and its random schedules run this code. The exhaustive searches leave clearing out: with it, one had not ended after nine minutes and 3 GB.

About 8,300 of the larger set of schedules were played, and none lost a batch that is promised. Seeds 6639 and 9413 failed, [by a mistake of the model's](mc1-the-model-timed-a-sealers-copying.md).

**Cost.** One more round trip to two keepers, for each writer and each restart. Keepers of earlier releases clear nobody.

**Where receipts still wait for the ledger.** Three keepers restart together; or a keeper returns that the segment never named, and another stops.
In the first case, no running process can show that the disks lack no fence. Restarts in turn that a writer did not notice were [ND70](nd70-keepers-that-restart-unnoticed.md). Two copies of one keeper that run at once count as a bad keeper, as they do for every other register.

The first case is the known issue D24, when the ledger can publish nothing either. We looked at it again, on paper, and found no safe fix:

| Option | Why not |
|---|---|
| Count restarted keepers whose disks look whole | An old copy looks whole too, and may lack the fence of a seal. Receipts would then be given for batches that no count reads |
| Let a node write to a segment once its `Open` is committed, before it is witnessed | Nodes would have to take a proposer's word. If the keepers then forget that entry, no counter knows of the segment |
| Publish with the time last witnessed | That time is in the cosignatures, and it is the witnesses' clocks that are wrong |

Nodes that restart 0.3 s apart beside a dead one, with the ledger down, also wait. That is the rule that [a peer must be running](../../docs/segments.md#from-an-upload-to-its-receipt), since only a running enclave can give another the time.
`receipts::two_nodes_restart_*` shows that they go on if each gives receipts again before the other stops.
