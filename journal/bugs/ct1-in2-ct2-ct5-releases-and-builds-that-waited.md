# CT1, IN2, CT2, CT5: a build and some releases waited for no good reason

**Found by** an independent test of `7b0cf15e`.

| | How it showed | Cause | Fix |
|---|---|---|---|
| CT1, IN2 | While an endorser was replaced, a node with an empty disk could not fetch the serving build for days | It demanded today's quorum of offers, on the build's first unfinished day | A quorum on that day or a later one will do. For a build that phones have used, so will the readers' quorum. We first allowed that for any build, and a test of upgrades caught it |
| CT2 | Nodes refused to make a release that every reader would accept | They judged by the endorsers of offers, whose quorum the procedure raises | The ledger gives them the readers' list, so nodes of earlier releases are mended too |
| CT5 | A sort on a hung disk held up its release for twenty minutes | The node went on saying that it was at work | A node whose disk hangs says that it is at work on nothing. A timeout on the scratch file would have mended only that one wait |

**Cost.** Beside a hung disk, two nodes may do the same task.

**Tests.** `nodes::endorsers`, and `a_node_whose_disk_hangs_leaves_its_work_to_the_others`.
