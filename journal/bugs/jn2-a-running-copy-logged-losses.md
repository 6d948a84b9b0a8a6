# JN2: a running copy of a triple lost both sides' hours

[The checks of the promises](../promise-checks.md) found it, and listed the run as held because the losses were logged.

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

## A copy that is thrown away
A copy gave receipts before it knew what it was, and for as long as the originals were stopped. If it was then deleted, those hours were lost.

Now no node writes until it knows. The first verdict above was too hasty: a restart without the ledger needs a running peer anyway, and a peer that is no copy can say which process it reaches. To hold back only receipts would not do, since a takeover writes to the chain too.

**Test.** `copies::jn2_a_copy_that_runs_while_the_triple_is_stopped_…`, which failed before with a `lost` release.

**Cost.** A node that starts gives no receipt until the ledger, or such a peer, has reached its triple. Proposers of `0a02a54c`, and peers of `301c1778`, cannot tell a copy, and are taken to say that it is none.
