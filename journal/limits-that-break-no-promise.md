# KD7, JN26, KD28, JN27: limits that break no promise

A reading of `0a02a54c` listed these as bugs. We held each against [the promises](../promises/README.md), by reading. None loses a saved upload or gives a wrong answer, and the manual states each. Nothing was changed in the programs.

| Id | The limit | Why it stays |
|---|---|---|
| KD7 | A copy of the issuer's register takes 8 GiB at most. Witnesses reach that at about 134 million accounts, and the ledger at 268 million | The fleet has 40 million. The bound is what another party agrees to keep, and stops the issuer's token from filling its disk. At the bound the issuer refuses, and never signs twice. Its log quotes each copy's refusal, and its status names a copy that lacks lines |
| JN26 | Every role holds the whole log in memory | No promise bounds that memory. What fronts can add is held to under 10 MiB a day, by quotas. To keep the log on disk is a matter of capacity, and would change every role |
| KD28, JN27 | In the upgrade from 0.1, nothing is logged until every replica of the ledger runs this release | Uploads are saved meanwhile, which is what is promised. [To go on sooner could lose an acknowledged blob or setting](the-ledger-without-raft.md#importing-release-01). `import::p4_what_the_old_ledger_may_have_signed_…` tests the wait |
| JN27 | No slot closes while a new front calls a group that 0.1's host leads | The upgrade's steps restart the aggregators first. In the other order releases wait, and only until those are restarted |
| KD28 | 0.1's `tally` and SDK misread what this release writes | Those programs cannot be changed, and the promise is only that later releases open what earlier ones stored. The steps say which to replace first |
| KD28 | Without `probes.txt`, releases come a day late | The steps say to copy it, `tally up` does that, and [the status fails while probes do](bugs/op1-probes-failed-unseen.md) |

## Three faults from the refused work
[That work](the-refused-work.md) showed them.

- **A replaced node cannot get an upgraded build whose binary the ledger has lost.** That takes the loss of most of the ledger's disks, and then of a node's. The node takes no uploads and names `tally build publish`, which mends it. [The manual](../docs/runbook.md#builds-that-the-ledger-has-lost) says so.
- **The simulator's seed 11615** was that same case, with no simulated operator to publish the build again. That work's own journal says so. It was not played here.
- **A keeper is ready before each writer has learnt of its restart.** If the next keeper is stopped in that moment, receipts wait until the writer has, and nothing is lost. That wait used to need the ledger. Since [the fix of RC8](bugs/rc8-receipts-await-witnesses-after-keepers-restart.md), the two keepers that kept running can clear the new one.
