# Testing upgrades

## The problem
No deployment of `998b8ca` could be opened by `a628eab1`. Four of six roles refused to start, the ledger set its data aside as damaged, and a phone that had opted out was opted in again.
Every test had passed, since each made its data with the code under test.

## Two tests
[An archive that 0.1 made](../fixtures/README.md) is opened by every run of `make test`, in about 30 s. `make upgrade-test` builds 0.1 from the history, and upgrades it under load.
That takes a second build and six minutes, so it stands apart. For the same reason the archive is committed, and not made in each run.

## What the archive needed
| Problem | Options | Chosen |
|---|---|---|
| Its size. The ledger holds the aggregator's build, encrypted on each replica | With the shipped build of 5.2 MB, 26.6 MB. With the same source built for size, 2.3 MB, and time passing four times as fast, 15.3 MB. Leaving out replicas would hide their formats | Built for size |
| Its addresses are in its certificates and its ledger | Take turns on one address; rewrite them, which tests other data; a network namespace for each copy | Namespaces |
| The calendar | Servers follow a clock plan, and certificates last until 4096. The SDK reads the system's clock, and refuses a ledger that is 36 hours off | `faketime` for phones. The archive was a year old when it was made |
| The SDK takes any copy of its folder for a restored backup, and then sends empty uploads | Accept that, and test little; write the new stamp's inode and time into the state | Write them |
| Real phones decline jobs without noise | Check a release to within its noise; add up the exact counts of uploads in the log's closes | Both |

## The upgrade under load
The load and the judge are 0.1's own `tally fleet`, since phones in the field are old too. Its exact jobs show how often each upload was counted.
In the first run all 9,660 uploads were counted once, no stall passed 0.53 s, and all 92 releases came out.

That run failed all the same, because it demanded `saved` for every phone. Long after the upgrade, the workload had thrown away one phone's receipt twice. Each wait took two seconds, which is a simulated hour,
so the third attempt found its slot closed. The test now allows `closed`, and nothing else, for one phone in 200. The judge checks that each such slot was closed. Two later runs passed, the second with the move to one configuration.

That allowance was wider than its reason. It also passed 48 uploads that were never counted, which is over a second of the load, and a new build that still said `closed`.
So the test now also demands that every sealed upload is in a release, and that only 0.1's build says `closed`. The allowance itself must stay, since that build serves for the first two days.
In a fourth run no phone ended on `closed`. Sixteen late copies heard it, all from 0.1's build.

Once the ledger probed the groups, the upgrade stalled. The front had been restarted before the aggregators, and while a 0.1 host led the group no slot closed, so `tally status` never passed between restarts.
Aggregators are now restarted straight after the ledger.
