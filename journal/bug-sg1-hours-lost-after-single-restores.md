# SG1: nodes reported hours lost after single restores

**Fixed.** `fleets::one_triple_loses_nothing` plays seed 5 on one triple. It passed three times, and failed at `d4794985` in a whole run of CI: 24 of 123 releases were `lost`, although the fleet had
never counted more than one disk as behind. No release was short. For one commit, `0a02a54c`, the test was out of CI and listed as a known issue.

The disks of nodes 1, 3 and 1 were restored at 4.6, 10.5 and 18.9 s. Node 2 was down from 5.6 to 10.9 s, and every server was killed at 16 s.

## The cause
Every node's log said `no node has a batch`. (This page first said that no log spoke of a loss. The search had been for the word "lost", and that sent the first guess toward the ledger's marks.)

A restarted node called itself refilled, and so ready, once it had copied from **one** other node, on the ground that the two of them are a majority. But its own disk may be an old copy, so it does not count. A batch that was
on this node and the third was then on one disk only, while the fleet, like a careful operator, took `ready` as leave to restore the next. It needed a node that did not answer within 2 s, which is why only a busy machine showed it.
The run's logs do not record which refill it was. A test that sets up that case failed at once.

The same rule was in two more places: a node's keys, and the ledger's blobs, which the default deployment uses. Keepers had it right, since they copy two peers of three.

## Options
| Option | Verdict |
|---|---|
| Wait longer for the silent node | A timeout would decide safety |
| Stop being ready when the third node returns, until it has been copied | The next disk can go before anyone notices |
| Prove from the log and the keepers' votes that nothing is lacking | It is exact, and would allow `ready` beside a dead node. But it is a second mechanism, and blobs have no such list |
| Copy from enough others to meet every majority: both of a triple, three of a five's four | **Chosen.** The simulator then showed that [a five needs all four](simulating-nodes.md#what-it-found) |

The price is that a node or proposer which restarts beside a dead one is not ready until that returns, is replaced, or (for a node) is declared lost. It serves meanwhile, so `tally status` now tells `refilling` from `starting`.
The tests are `sg1_*`, in `ops/cli/tests/nodes` and `services/ledger/tests`. Both failed first. The keys' part has no test of its own.

## SG2
In the same run, the test that stops a node at each step of a release gave up waiting for one of its cuts. The fault was in the test's tap. A node drops its call to the ledger as soon as the log shows the entry. On a busy machine
that can come before the answer, and the tap's handler was then dropped before it had seen the step. Holding each answer for 300 ms made the test fail in the same words. The tap now finishes a call whose caller has gone, and
the test passed with that delay still in. Its assertions are unchanged.
