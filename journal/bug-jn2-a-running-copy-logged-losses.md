# JN2: a running copy of a triple lost both sides' hours

[The checks of the promises](promise-checks.md) found it, and listed the run as held because the losses were logged.

**How it showed.** A triple's backups were started while its machines ran, and dialled only one another. Each side found the other's batches missing from "every node". 28 of 58 releases never came.

**Cause.** A node took whatever answered under its mates' numbers for the deployment's stores. Both sides reach only the keepers and the ledger.

| Option | Verdict |
|---|---|
| A copy gives no receipts | A restart needs no ledger, so a copy cannot always know in time. And the originals become the copy when the ledger is pointed at the restored machines, with receipts already given |
| Only refuse a copy's losses | The originals still lose each hour in which the copy saved an upload |
| Segments name their stores' addresses | A copy in another network has no address that the originals can dial |
| A copy writes to its own stores, and hands batches over afterwards | The count begins at the seal, and would race the handover |
| **A copy writes through the ledger, and hands over only what it had** | Chosen. From the moment that it knows, its receipts are as durable as any |

**Test.** `copies::*`, in `ops/cli/tests/nodes`. With no node able to find that it is a copy, the two `jn2_` tests failed, one with a `lost` release. The other two, in which a copy's disk replaces an original's, pass either way.

**Cost.** The ledger has one more route, and its token may call stores. Each node makes six more calls in 30 s. A node that starts counts nothing until a proposer has reached its triple.

**What is left.** A copy that gives receipts before it knows, and is stopped before it has handed them over, still costs those hours. Proposers of `0a02a54c` cannot tell a copy.
