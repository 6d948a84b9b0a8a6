# Bounded overload: a budget for copies, and queues that are bounded in time

**Decision.** Whatever a relay or a front sends a second time is paid for from a budget. Each queue on an upload's way is bounded in time as well as in size, by the server that holds it.

## The problem
An independent test of `7b0cf15e` made a deployment at half its capacity collapse for good in three ways: [LM2](bugs/lm2-every-batch-went-to-all-nodes.md), [LM3](bugs/lm3-m1-a-queue-for-phones-that-had-left.md) and [LM6](bugs/lm6-no-bundle-arrived-whole.md).
Each was one loop. A delay caused copies, the copies caused delay, and the queues were long enough that all who stood in them had left.
[Hedges in vain](hedges-in-vain.md) had weakened that loop, but put no bound on it. It was the third rule that tried to tell a busy node from a failed one by timing.

## The rules
| Where | Rule |
|---|---|
| Relay and front | Each byte that is sent earns a tenth of a byte for hedges, repeats and spare copies. Earnings fade over 10 s, so a second's traffic is saved up. 640 KiB are always there, so a light load may all be copied |
| Relay | A link begins 256 KiB of bodies at a time, and the kernel keeps as much unsent. The rest wait 3 s, or 500 ms once the queue has stood that long. All bundles share 64 MiB |
| Front | A queue that stands holds what was answered in the last second, or 4,096 uploads. The pause after a round of refusals doubles, and each further round is paid for |
| Node | Once a round has waited 800 ms, it holds only what it saved in the last 800 ms, or 256 uploads. It opens no round that has waited 2 s for a core, and none while a batch has waited 5 s for its commit. It [stores an upload once](bugs/lm1-one-upload-fills-the-disks.md) |

## Options
Only those that have figures were built.

| Option | Verdict |
|---|---|
| **A budget in bytes, with savings** | Chosen. "Hedges in vain" had turned a budget down because a frozen node needs every batch on its way hedged at once. That is a tenth of a second's traffic, or half a second's across regions, and the savings cover it. If they are spent, leaving a node that has missed its reminders for 500 ms is free |
| A budget in batches | After a pause the backlog comes as a few full batches, so a burst of ten would triple it |
| No hedge to a node that is late itself | Two batches that are stuck on two nodes' connections would each bar the other's way out |
| Remove the caution, now that there is a budget | Kept. It stops hedges while all are late, which leaves the savings for a real failure |
| A deadline that travels with each upload | A relay may pass on nothing of a phone's request, hosts' clocks differ, and a time that is left is wrong by the wait in a socket. Each server bounds its own wait, which needs no new format |
| Refuse at a front once the last answer took over a second | The news comes a second late, so the queue would swing between empty and full. What was answered in the last second is a window that paces itself |
| Serve the newest first | After a freeze of a second at half the capacity, the oldest would wait two |
| Refuse an upload at the relay if its length is not its offer's | It would not help an offer of 16 kB. Junk costs its sender as much as it costs the line |

## Measurements
Each bug's page has its own scene, before and after. The node's part, which is the only work for each upload, was timed with `tally bench --mode pooled --rate 3000 --seconds 10 --server-cores 3`.
The builds took turns. They were development builds on a very busy machine, and the second has other changes too. So this shows only that the cost is lost in the noise.

| | Nodes' µs for a check-in | p99 in ms |
|---|---|---|
| Without tags, table and window | 209, 224, 211 | 97, 348, 98 |
| With them | 192, 207, 209 | 98, 104, 151 |

The relay's and the front's part is a few locks for each bundle or batch, and was not timed. No release build was measured.

## Wrong guesses
An independent test of `d6d80472` found two faults in the first form.

- **We took a bound at each front for a bound on the queue** (FB3). Three fronts may hold 12,288 uploads, which was 5 s of the disks. After a pause of 8 s at 1,200 a second, no receipt came in time until the load ended.
  The bound belongs where the fronts' queues meet, so each node now has a window. In the same scene the disks saved 2,400 a second, which is all they can, and the backlog was gone 14 s after the pause. That is one run.
  The tests are `floods::a_node_that_is_a_second_behind_…` and `intake::window::tests`.
- **We let a relay's failover rest on hedges** (FB1). A stranger's junk kept every bundle from being settled, so a route stayed with a front that was cut off, and the budget left 62 of 80 phones without a receipt.
  A route now also leaves a front that says it is cut off. The test is `a_front_that_says_it_is_cut_off_is_left_though_no_copy_can_be_paid_for`.

## What is left
- A node's window cannot tell a queue from a commit that takes over 800 ms whatever it holds. With such disks or keepers it saves only about 256 uploads for each commit's time, where it used to take all.
  To go by the quickest recent commit would drift upwards in a long overload, since every commit is then slow.
- A front's bound is in uploads, and is 64 MB for uploads of 16 kB while its nodes are down.
- A store's peers still repeat a small put after 750 ms, within a bound of their own.
- No seeded test yet starves each role and link in turn.

## What it costs a check-in

`tally bench --mode direct --server-cores 4 --rate 5200 --seconds 30 --hour-s 10`, on a quiet virtual EPYC (Zen 3) with 32 cores, three runs of each in turn. Nobody was refused, and every release was exact.

| Commit | CPU for each, µs | Of that in the nodes | p99, ms | A node's peak, MB |
|---|---|---|---|---|
| `c03b216c`, before | 429, 402, 404 | 103, 96, 96 | 60, 58, 58 | 85, 85, 88 |
| `d6d80472`, with these fixes | 384, 376, 388 | 94, 93, 94 | 56, 56, 57 | 91, 89, 89 |

So no cost shows. We do not claim the gain: the issuer and the witnesses, which these fixes do not touch, used less too.
