# A rush that could not overflow

## The problem
The second phone's tour sends waves of 20,480 uploads, so that a front must shed load while a fault strikes. In one run it waited three minutes, and nothing was shed.

Our first guess was that the aggregators now count as fast as Python sends. A wave was indeed answered in about 0.2 s. But the record showed a second cause. The tour has two groups, a front
holds 16,384 uploads for each, and no key had more than 14,000 of a wave. So the front was right to shed nothing, and the test had depended on luck and on speed.

## What was tried
Every option sends a wave's copies to one key. The judge and the assertions did not change.

| Option | Result |
|---|---|
| Delay all batches by a second, until the first upload is shed | About 4,100 were shed. But a second reader found that the fault struck after the overload had ended, and that the first wave took 39 s to prepare |
| Keep the delay through the fault, and strike while a wave is waiting | The fault fell inside a wave that shed about 4,100, on two cores too. But another reader found that the delay hid a late leader among its followers |
| The same, but end the delay before the fault if the leader is meant to be late | A third reader found that shedding then proved nothing about the conditions that the fault met |
| **Keep the delay through the fault, but add none if the leader is meant to be late** | Chosen. Seeds 1000 and 1003 pass |

## What remains
With a late leader, the front must shed unaided, as before, and that still depends on speed. Without one, the fault no longer meets a rush at full speed. No assertion demands that a wave overlaps the fault; we read that from the records.
