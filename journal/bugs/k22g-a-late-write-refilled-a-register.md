# K22g: a late write, or a copy that was shut out, refilled empty registers with an old watermark

**How it showed.** On real processes, with the faults of [K22b](k22b-two-empty-registers-hid-a-rollback.md), in the two ways that [K22f](k22f-an-old-watermark-refilled-a-register.md) left.
In one, writes that the group had made earlier reached the emptied witnesses late. In the other, an earlier copy of the group woke and refilled them. Each time the restored group did not wait for the fourth witness, and gave a receipt in the hour that it had left short.

**Cause.** A write to an empty register was good for any empty register, at any later time. And a group that had once taken over its register refilled it without asking whether it still held it.

**Fix.** There is now one rule for filling a register, at a cold start or later. A replica first writes a blank with a random nonce, and its real watermark must replace that very blank. After it has seen the blank, it catches up with its group,
and must hear afresh that two other witnesses hold its generation, or hear all four. So the watermark covers all that the witness lost, and a copy that is shut out hears of the later one. If the disk is lost again, the write is refused. The witnesses are unchanged.

**Tests.** `f13_a_late_write_does_not_refill_an_empty_register_with_an_old_watermark` in `accidents` and `f13_a_group_that_is_shut_out_does_not_refill_empty_registers_with_its_old_watermark` in `attacks` failed without the fix, and pass with it.
The planted bugs are `late-write-refills-a-register` and `shut-out-copy-refills-a-register`.

**Cost.** A running group that finds two registers empty gives no receipt until the fourth witness answers, as a starting one already did. It says so in `tally status`. One witness down and another emptied stop nothing, and nor do two emptied while all are up.
`f13_a_running_group_refills_two_empty_registers_only_when_it_has_heard_the_fourth_witness` shows these. Filling a register takes one more synced write.

**What remains** is part of [K22c](k22c-no-witness-remembers.md), and needs two emptied witnesses, a silent one and a restored group as well.

- A start that had no keys and had never held the register filled empty ones without hearing the rest, so that a new group could start while a witness is down. If it was held up at that moment while a copy of its disks ran, it could fill them late.
  That has since been fixed as [K22h](k22h-a-held-up-first-start-refilled-a-register.md).
- By reading, a blank and the write that replaced it can both be recorded, and sent again in order to a witness that has lost its disk since. A delay cannot do that, since each is sent once. It takes a replay, which is no accident.

## The attempt to break it

Nothing was found.

**By running,** at `b08d489a`. Forty seeds of the simulator's deployment passed: 22701 to 22720 with the usual rounds, and 22721 to 22740 with `--round lost-majority --any-peers`. Each begins with a first start, in which three replicas race to write blanks.
The planted bugs `stale-replica-refills-a-register`, `late-write-refills-a-register` and `shut-out-copy-refills-a-register` were applied by hand, one at a time. Each made the test in its header fail with "a receipt was given". Without them, all three tests passed.

On real processes, a new group that could never reach the fourth witness started and gave receipts. The other three were then emptied in turn, twelve times. As soon as the register's file was back, one replica was killed in three of those rounds, and all of them in six.
A receipt came within 0.6 s each time, and the hour was released whole. That test was not kept.

**K22f's test** had a second reader, and is as strict as before. It now starts the first witness before the stale replica wakes, and its assertions are the same. With all four answering, only the barrier stops that replica, and the test does fail without the barrier.

**By reading.** A blank never replaces anything, so the first to arrive is the one that all three replicas see, and any of them can replace it. A blank left by a replica that died is no different. A write that only raises the watermark names a real one,
so an empty register and a blank both refuse it. With one witness down and another emptied or replaced, the two that remain are enough to refill it. A first start does not wait for a witness that is down.
