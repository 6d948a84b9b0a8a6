# K22b: two witnesses that lost their disks could hide a rollback

**How it showed.** One witness was down while uploads were saved. Two others then lost their registers, the fourth froze, and the group's disks were restored. The hour was released short, with no mark,
although the README says that a restored group releases no hour short.

**Cause.** A cold start took over the register at three witnesses, and an empty register counted like any other. The one witness that knew was never heard.

**Fix.** A group that has ever held its register now asks before it writes, by writing a blank watermark that only an empty register takes. It puts its own in place of a blank one only once it has taken over at
two other witnesses, or has heard all four. Any three that held a watermark include one of those two. The blank stays until then, so another replica, or the next cold start, still sees that the witness knew nothing.

The witnesses are unchanged. A witness that is not Tally's own program, and answers that it has no such path, counts as heard.

**Test.** `f13_a_group_that_finds_two_empty_registers_waits_for_the_fourth_witness`, in `accidents`. Before the fix, the same faults released the hour short. The planted bug is `empty-registers-count`, with which the test fails: the restored group gives a receipt.

**Cost.** If two registers are empty at a cold start, the group waits for the fourth witness. If that one is gone for good, it must be started with an empty disk. A witness that has been down since before the group's first start counts as empty. The group's snapshot gains one byte.
What is left is [K22c](k22c-no-witness-remembers.md).

## The attempt to break it

**By running.** The tests of rollbacks in `accidents` and of clones in `attacks` passed, as did 30 new seeds of the simulator's deployment with `lost-majority` and 30 with its usual rounds. The simulator empties no witness's register,
so those seeds show only that other starts go on as before. They were played before the fixes of K2f and K2g. The new test `f13_a_power_cut_loses_nothing_with_one_witness_emptied_and_another_silent` shows that two such faults together stop nothing.
A test of two clones had hung in some runs with this fix. It did so without it too, which is [R8b](r8b-the-test-of-two-clones-raced.md).

Two older tests stop a witness as soon as the deployment has started, and later empty another. If the first had not yet been written to, the group would now rightly wait, and the test would hang.
So both first wait until every witness has a register. Their faults and assertions are unchanged.

**By reading.** A first start did not wait, even if it was interrupted, since the group had not yet held its register. With at most one register empty, any three witnesses include two that are not. Three narrow cases kept the old behaviour,
and have since been fixed as [K22d](k22d-a-backup-from-the-first-start.md), [K22e](k22e-a-stranger-passed-for-a-witness.md) and [K22f](k22f-an-old-watermark-refilled-a-register.md):

- The backup is from the moments before the group first took over its register.
- A witness answers 404 for the register. That answer is not signed, so a wrong address can pass for a witness that keeps none. This path was not run.
- A replica that outlives the cold start remembers an older answer of a witness that has been emptied since. That witness then counts as one with an old disk.
