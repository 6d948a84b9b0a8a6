# K22h: a first start that was held up refilled empty registers with an old watermark

**How it showed.** On real processes, in the case that [K22g](k22g-a-late-write-refilled-a-register.md) left. A group's first start was frozen before it had reached any witness, and a copy of its disks ran and saved uploads.
Two witnesses then lost their disks, and the first start woke and filled both registers. The copy was restored while the third witness that knew was silent. It did not wait for that one, and gave a receipt in the hour that it had left short.

**Cause.** A start that had inherited no keys and had never held the register filled empty ones without hearing the rest, so that a new group could start while a witness is down. It went on believing that it was new, however long ago it had read the ledger, and whatever it read there.

**Fix.** It must now show that it is still new, after it has seen the blank. A generation that reads any other's first watermark in the ledger follows the ordinary rule from then on. One that has read none logs a nonce, made from its own name and that blank,
with the fenced append that closes already use. The ledger refuses it if it holds a watermark of the group that this replica has not read. No generation writes a real watermark to a witness before its first is in the ledger.
So if the nonce is taken, no other had written when the blank was, and the register has lost nothing. A later write by another removes the blank, and ours is then refused.

The order of a cold start is unchanged, as are the formats, the ledger and the witnesses. The ledger is asked only if the other witnesses have not answered within a second. Its answer is taken on trust, as it is for a fenced close, since this guards against accidents.

**Tests.** `f13_a_first_start_that_was_held_up_does_not_refill_empty_registers` in `attacks` is the former known issue, with the same faults and assertions. In it the first start cannot read the ledger.
`f13_a_first_start_that_has_read_of_another_takes_no_empty_register_on_trust` in `aggregator-host` covers one that can, and was held up before or after it logged its first watermark. Both failed without the fix, and pass with it.
`f13_a_new_group_gives_receipts_though_it_has_never_reached_one_witness` in `attacks` passes with and without it. The planted bug is `held-up-start-refills-a-register`, which the first of these tests caught. The older planted bugs of the register have not been run again since this fix.

**Cost.** A new group that starts while a witness is silent gives its first receipt about a second later, and logs up to one nonce for each register. A group that has lost all its own disks is no longer taken for new.
If it finds two registers empty, it waits for the fourth witness as any other does. So does one whose first start was interrupted after it had logged its first watermark and before it had read that back, even if it had made no key.

**Other runs.** With the fix, the tests of rollbacks in `accidents` and `aggregator-host` and of clones in `attacks` passed, as did 30 new seeds of the simulator's deployment: 22741 to 22760, and 22761 to 22770 with `--round lost-majority --any-peers`.

## The attempts to break it

There were two, by a reviewer and by an independent tester of rollbacks, both on real processes. Neither found a fault.

- **Other ways to hold up a first start.** It was frozen when it had reached no witness, when it had reached two, and with its nonce held back. Each time it woke to two emptied registers, the restored copy waited for the fourth witness, and reported the hour lost.
- **A rollback of the ledger.** Just before the first start woke, the ledger was emptied, or restored to before the copy's first watermark. In some of four cases the two witnesses lost their whole disks, or the fourth was silent.
  The registers stayed empty. The ledger refuses a fenced append until a quorum of witnesses has confirmed its log, and by then it has taken back the copy's watermark.
- **A ledger that is down at a first start**, with one witness out of reach. The group gave no receipt until the ledger or the fourth witness came, and then started within seconds. So it did across a power cut of the group, the death of its leader, and a ledger that returned empty.
  `f13_a_new_group_that_lacks_a_witness_waits_for_the_ledger_and_then_gives_receipts`, in `attacks`, keeps one of these cases.
- **Restarts during a first start**, with one witness down. Nine new groups were ready within three seconds. A tenth, whose replicas all restarted 0.3 s into the start, waited for the fourth witness, which is the cost above.
- **The copy is the one that is held up.** It descends from the first start, so it reads no other's watermark, and it does fill the empty registers. That hides nothing. The first start and its backups lack the copy's generation, so the restored group reported the hour lost.

**With [K2l](k2l-a-shut-out-copy-speaks-through-the-fourth-witness.md)**, by reading. A refill writes the cleared watermark, read after a barrier that follows the blank, so it covers every receipt that the witness can have lost.
A group that is still new has cleared nothing but its first watermark. While it waits for the ledger, the loop of that one witness stands still, but no receipt can be waiting for it yet.
