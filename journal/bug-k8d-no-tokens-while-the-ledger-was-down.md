# K8d: the issuer gave no tokens while the ledger was down

**How it showed.** The scenario `api` of `promises/` stopped the ledger, and new phones could then not upload, against F9.

**Cause.** Since the fix of [K8](bug-k8-the-issuer-forgets.md), a signature waited for most of the ledger's replicas to sync the account's line.

**Fix.** If the replicas have failed, or take over half a second, the issuer also writes the line to a spare file, and signs once three of the four witnesses have synced that (`issuer/src/copies.rs`).
An issuer that starts reads three witnesses as well as the ledger. Any two sets of three share two witnesses, so one may have lost its disk. The ledger's replicas get the lines when they return.

Two simpler ways were weighed, and not built. To need the ledger only at the start reopens K8 for every account that is served during an outage. To leave only a watermark with the witnesses
shows that lines were lost but not whose, so that the issuer would have to refuse everyone for the rest of the run.

**Test.** `issuing::an_issuer_signs_while_the_ledger_is_down_and_forgets_nobody_if_it_then_loses_its_disk` in `commands`. The planted bug is `issuer-does-not-read-witnesses`.
The test has not been run on the code before the fix, nor with the planted bug. The scenario `api`, which failed before, held with the fix, on a debug build.
Two tests demanded that nothing be signed without the ledger. They now take two witnesses away as well, and the power cuts strike the witnesses too.

**Cost.** An issuer that starts waits for three witnesses, and still for the ledger. `issuer.toml` has the witnesses' addresses, with a token for each. A witness has four more routes, and keeps up to 256 MiB of keyed hashes,
from which it learns how many tokens were signed while the ledger was away, and when. Its answers were not authenticated, which was [K8e](bug-k8e-a-lying-witness-misled-the-issuer.md).
