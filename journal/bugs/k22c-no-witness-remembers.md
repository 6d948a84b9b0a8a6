# K22c: a short rollback goes unseen if no witness can show it

Its silence is mended, as the last section tells, and its loss is open. It is what [K22b](k22b-two-empty-registers-hid-a-rollback.md) leaves.

**How it showed.** Uploads were saved, every witness lost its register, and the group's disks were restored to before those uploads. The hour was released short, with no mark.
So it was when one witness had missed the uploads, two went back to old registers, and the fourth was frozen.

**Cause.** The witnesses hold the only record of a group's last receipts, since the ledger gets a watermark every ten minutes in which it is in service. That record is gone if all the witnesses that held it lose it.
It is also missed if two of them go back to old disks, or one does and another is emptied, while the third is silent and the fourth never had it.
[K22g's page](k22g-a-late-write-refilled-a-register.md) names the one way, a replay, in which an empty disk can still become an old one.

**Why it is not fixed.** With every register empty, the group sees exactly what it sees after a power cut in which only the witnesses lost their disks. To report those hours lost would throw away acknowledged uploads that every replica still has, against P1 and P6.
With old disks it sees exactly a power cut with one witness down, so it would have to wait for all four at every cold start. One witness could then stop it, and three old disks would still hide the rollback.

This is beyond P1, which covers the loss of a minority of a group's disks, and beyond the one forgetful witness that P4 allows. The README states the condition.

**Tests.** Two tests in `accidents` are expected to fail: `known_issue_k22c_a_rollback_is_reported_though_every_witness_that_knew_of_it_has_forgotten` and
`known_issue_k22c_a_rollback_is_reported_though_two_witnesses_go_back_and_the_third_is_silent`.

The same sentence of the README passed over the cost of [K23](k23-lost-and-then-served.md): a release whose numbers are lost after it was charged stays `pending`. It now says so.

## A second reading

Both arguments hold for the evidence that is kept today. In each case a harmless history gives the group the same disks, the same ledger and the same answers, so no rule at the cold start can act in one and not in the other.
They do not show that no other design could do better. Two could, and neither was built:

- A close could wait for all four witnesses after every cold start. That mends the case of two old disks, and no other. It would let one witness, an outside party, hold up every release by staying silent.
- Every receipt could wait for its watermark to be stored in one more place, such as the ledger. That mends both cases until that place is restored too, and no upload could be saved while the ledger is down.

Whatever stores hold the watermark, a rollback of all of them together cannot be seen from inside.

## The silence is mended (K22c, KD2, JN10)

A review of `0a02a54c` found that one restore is enough if the keepers are the operator's own (KD2), and that nodes have the same fault (JN10).

Both readings above looked only at disks. A process that has kept running is evidence too, and a restore ends it. So the group can always tell "certainly whole" from "cannot know".

| Option | Verdict |
|---|---|
| Report the hours lost whenever it cannot know | A power cut of every machine would lose them, against P6 |
| Notice restored files by their inodes and times, as the SDK does, and then report a loss | It misses a snapshot of a volume, and it would lose the hours of a deployment that was stopped, copied whole and started. Not built |
| Also send the watermark to the witnesses or the ledger, without waiting | It narrows the ten minutes, but some receipt can always be ahead. Stock witnesses keep nothing. Not built |
| Mark only after empty registers or a silent witness | It misses KD2, in which all four answer from old disks |
| **Mark unless two keepers' processes vouch** | Chosen |

**Fix.** A keeper says whether the group has written to its present process. Two such keepers share one with every receipt's three. With fewer, a new generation logs its open slots as unverified before its first write, and a sealer does so
before a seal that rests on stores alone. Fronts and readers give those releases the caveat `unverified`. The entry is a nonce that follows from the slot, so no build or phone had to change.

**What stays open.** The uploads themselves are on no disk, so nothing can bring them back. Nor can the hour be called lost: take the moment of the backup, and let one history end in a power cut there, and the other go on, give receipts, and be restored. Every surviving byte is the same.
A snapshot that includes the keepers' memory, or a replay of old writes, still leaves no mark.

**Tests.** `k22c_*` and `kd2_*` in `accidents`, and `jn10_*` in `nodes`. The first two were the expected failures, and now demand the mark. `known_issue_k22c_a_restore_of_a_group_with_all_its_keepers_is_reported_as_a_loss` shows what stays.

**Cost.** After a power cut that takes the aggregators and three keepers, hours that are whole are marked too, and their counts say "at least". If too few vouch and a keeper is silent, a cold start waits two seconds for it.

## A third reading
It looked for evidence that the argument leaves out, and found one kind: phones hold receipts. But a receipt is known only to its phone, which could as well forge one, and which has erased the events. To believe phones would let any one of them lose an hour for all.
The ledger's later entries show only that time passed, as it does in a power cut. So the argument stands.
