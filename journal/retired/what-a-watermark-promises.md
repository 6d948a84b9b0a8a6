# What a watermark promises

K2, K22 and K2c to K2k were found one at a time, most by attacking the last fix. This page states the invariant that they broke, gives an argument that the code keeps it, and says how far a model has checked that.

## The invariant

> If a state accounts for a watermark, then each upload that was acknowledged at or before it, by that generation or by one that it took the register from, is counted in this state, or else the state is in doubt,
> has given up the upload's slot, has found that slot closed otherwise in the ledger, or lacks its key for good.

Readers need what follows from it. **A current state that holds the register has every acknowledged upload of its open slots. A state whose close is the ledger's has all of that slot's. A slot that is logged as unused has none.**

It assumes that Raft is safe within a generation, that the ledger loses nothing which was witnessed, that at most one witness forgets (else see K22b and K22c), and that phones seal for no slot after the witnessed time, give or take ten minutes. It assumes nothing of hosts' clocks or of delays.

## The argument

1. **A watermark names a history.** A leader takes no command until its first entry is committed. So where a log leaves its generation's committed history, its remaining commands are those of the last leader that both share, and the committed history
   goes on with another. That one's next watermark is a leap ahead of them all. So a state that covers a committed watermark holds the log up to it, and no two logs reach one watermark by different commands (K2f).
2. **The register is a chain.** A receipt and a later takeover share a witness that remembers. Each generation that replaced a value there accounted for it, at the watermark that it wrote, since judging moves the watermark.
   Follow that chain back from a state. By 1, it either inherits the upload, or descends from a state that judged some link to be lacking (K2, K22, K2c).
3. **Such a judgement costs the slots.** If the judge had yet to take over, it or its heir counts nothing until it has, and has read back a further watermark. That time is after the last receipt of every earlier generation, and it gives up the slots that had begun.
   Or else the judgement is dismissed, or given an earlier time, because of a start that came later in the ledger than the judged generation and completed its own takeover. That start met the same chain, so the claim holds by induction.
4. **Unless the state had no keys.** Then it dismisses the judgement, and a key that it adds afterwards must be unused. Only descendants of the generation that drew a key can hold it, and they have higher numbers. If one of those precedes a start with no keys in the ledger,
   that start doubts it. A key that arrives after the slots were given up is in the ledger if it has any uploads, and is refused (K2i).
5. **A close names a history too.** Its mark is a hash of its watermark. So by 1, a state that has the ledger's close has the log of the state that made it, which was current, and held the register afterwards (K2d, K2h).
6. **No later start uses what was closed.** Freezing a slot moves the watermark before the witnesses are asked. A later start that covers it has the slot closed, and one that does not gives the slot up by 3.
   So does reading a key that the group lacks, before that key is called unused. A later start that covers that watermark can never hold the key, and one that does not logs a further watermark, which fences out a late close (K2e, K2j).

A second reader checked each step against the code, and found no gap once K2j was fixed. Two things are worth adding. In step 5, the state that logs a close may be an heir of the one that made it, and it is the heir that is current and holds the register.
And the invariant rules out short releases only. It says nothing against a false report of loss, such as [K2k](../bugs/k2k-a-shut-out-copy-logged-its-watermark.md), and the model looks for one only after a recovery, and in what a copy that is shut out tells the witnesses.

Since [K2l](../bugs/k2l-a-shut-out-copy-speaks-through-the-fourth-witness.md), a replica writes only a watermark that is cleared. That only delays writes. Step 2 still holds, because no value is replaced until the last judgement is cleared.

## The model

`state/tests/histories.rs` in `aggregator-host` plays seeded runs of 600 steps over the real `history.rs`, `closing.rs`, `keys.rs` and `grace.rs`. It has elections with uncommitted entries, commands that are proposed again, cold starts from any old or empty disk,
wrong clocks, three copies at once, late messages, and one witness that forgets. It checks step 1, and the three claims in bold. A cold start takes one whole log, so Raft and the choice among disks are not in it. Nor is the encoding of snapshots.

`make test` plays 1,000 seeds, in about three seconds. 15,000 passed, with 135,107 receipts, and 7,848 closes of slots that had some.

Two smaller tests play 300 seeds each. In one, only disks and the ledger remember. The other demands that old evidence cost no second slot. [R8d's page](../bugs/r8d-one-old-disk-after-a-slow-restore.md#the-attempt-to-break-it) has their results.

Rules were then taken out one at a time, with 10,000 seeds for each.

| Rule | The model |
|---|---|
| The leap, the mark's hash, the ledger's order of generations, the further watermark after a judgement, the correction for wrong clocks, the fence, and that a start which shut nobody out bounds no loss | Failed for each, within 1,000 seeds |
| The further watermark after a new key | Failed at seed 2426 |
| That a close moves the watermark, that a judgement does, and each of K2i's three rules | Passed |

It did not find K2j either. So it is good at faults that need two or three coincidences, and a pass says little about those that need more. K2h, K2i and K2j were all found by writing the argument.

## Simpler rules

One rule gives steps 1, 5 and 6 by construction: **whatever a group says outside itself about a slot must name a watermark that it moved for the purpose.** Since K2j's fix, the code follows it for `frozen` and `unused`. A `lost` needs no such care, since it leaves no release short.

Two more rules would shorten the argument. Neither was tried.

- **A group adds a key only while it is current.** That would replace most of step 4, and K2g's exception. But the attack on impostors takes a key from a group that cannot read the ledger, and would need another way in.
- **Generations are ordered only by the ledger.** Step 3 compares numbers from clocks, and corrects them by the ledger. With a generation's index in the ledger in their place, no correction would be needed.
