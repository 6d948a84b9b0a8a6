# IS5, IS6: a replaced issuer that thaws after others have forgotten its successor

**Found by** an independent test of `7b0cf15e`. **Both are open.** Each needs an issuer that was frozen, and not stopped for good as `tally machine replace` says.

**IS5.** An issuer from before the register signs once all the ledger's replicas have its line. Only the importer's term stops that, which an empty disk forgets, and the importer repeats only each hour.
- To refuse all such lines at the ledger would leave the old issuer its path through the keepers. But it then reports a problem, so `tally status` would fail all through an upgrade.
- A replica could ask the keepers whether the register has a vote. Keepers that have not been upgraded cannot say, which has the same effect.

So the import must be recorded in the configuration, which is a change of format. We built none of these.

**IS6.** A lone issuer goes on after all keepers have restarted, since it cannot tell a power cut from a restore, and trusts its own disk. If a successor has signed meanwhile, and the keepers were restored, those accounts get second tokens.
The log would have to name the issuer's machine, as it does each node's, and the issuer to read the log before it trusts new keepers. Then it gives no tokens while the ledger is down after a power cut.

**Tests.** `known_issue_is5_…` and `known_issue_is6_…` are expected to fail.
