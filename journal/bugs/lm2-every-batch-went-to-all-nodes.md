# LM2: after a short pause, a front sent every batch to all three nodes

An independent test of `7b0cf15e` found it.

**How it showed.** At 3,000 check-ins a second on disks that were half busy, a front was paused for 1.5 s. Receipts fell to 62%, and then to none, until the load stopped.

**Cause.** The backlog made each node answer in bursts, so the front took it for silent and hedged. All three nodes write to the same disks, so that tripled the load. Nothing bounded the share of copies.
Once commits took 5 s, nodes still stored every batch, long after its front had given up. A batch that all refused was offered again every 25 ms.

**Fix.** [A budget](../bounded-overload.md) pays for hedges and spare copies. The pause after refusals doubles. A node that is 5 s behind refuses a round before it opens it. The relay's hedges had the same fault, and have a budget too.

**What we met.** With [the caution](../hedges-in-vain.md) alone, the original script already passed, but only after 15 s in which each upload was stored up to 2.7 times and waited 2.9 s.
With the budget, the backlog was gone within 5 s, and the mean wait in those seconds was 0.6 s. That is one run of each.
The script sends one upload again and again, so since [LM1's fix](lm1-one-upload-fills-the-disks.md) it no longer loads the disks. These figures are of a build without that fix.

**Cost.** Two short locks for each batch. If the budget is spent when a node freezes, its batches wait up to 600 ms and not 70.

**Tests.** `few_batches_are_copied_while_every_node_is_late` (100 batches were sent 300 times before) and `a_batch_that_all_refuse_is_offered_ever_less_often` (56 times) in `front`,
and `floods::a_node_whose_batches_have_waited_longer_than_fronts_do_stores_no_more` in `attacks`.
