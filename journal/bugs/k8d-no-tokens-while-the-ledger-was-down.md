# K8d: the issuer gave no tokens while the ledger was down

The fix of [K8f](k8f-the-issuer-waits-for-a-dropped-replica.md) has since replaced the mechanism that is described here.

**How it showed.** The scenario `api` of `promises/` stopped the ledger, and new phones could then not upload, against F9.

**Cause.** Since the fix of [K8](k8-the-issuer-forgets.md), a signature waited for most of the ledger's replicas to sync the account's line.

**Fix.** If the replicas have failed, or take over half a second, the issuer also writes the line to a spare file, and signs once three of the four witnesses have synced that (`issuer/src/copies.rs`).
An issuer that starts reads three witnesses as well as the ledger. Any two sets of three share two witnesses, so one may have lost its disk. The ledger's replicas get the lines when they return.

Two simpler ways were weighed, and not built. To need the ledger only at the start reopens K8 for every account that is served during an outage. To leave only a watermark with the witnesses
shows that lines were lost but not whose, so that the issuer would have to refuse everyone for the rest of the run.

**Test.** `issuing::an_issuer_signs_while_the_ledger_is_down_and_forgets_nobody_if_it_then_loses_its_disk` in `commands`. The planted bug is `issuer-does-not-read-witnesses`.
The test was not run on the code before the fix; see below for what was. The scenario `api`, which failed before, held with the fix, on a debug build.
Two tests demanded that nothing be signed without the ledger. They now take two witnesses away as well, and the power cuts strike the witnesses too.

**Cost.** An issuer that starts waits for three witnesses, and still for the ledger. `issuer.toml` has the witnesses' addresses, with a token for each. A witness has four more routes, and keeps up to 256 MiB of keyed hashes,
from which it learns how many tokens were signed while the ledger was away, and when. Its answers were not authenticated, which was [K8e](k8e-a-lying-witness-misled-the-issuer.md).

## The attempt to break it
- **Run: a lying witness.** It got an account a second token, and could keep the issuer from starting. That is [K8e](k8e-a-lying-witness-misled-the-issuer.md), and is fixed.
- **Run: the test without each half of the fix.** If no line goes to the witnesses, it times out waiting for a signature. With the planted bug it fails with "a second token". It also starts the issuer while two witnesses are down, and K8e's tests do so with three. The issuer signs once they return.
- **Read: what a witness learns.** Both parts of a line are keyed with the run's own secret, so a line names no account and no request, and cannot be matched with another run's.
- **Read: what a witness holds.** The token is checked before a body is read. Bodies fall under the server's bound on memory, and the files under their own two bounds.
- **Read: the changed tests.** They take two witnesses away as well before they demand that nothing is signed, which is the new promise. Waiting two seconds and not one for a signature that must not come is stricter.
  The check of the refill now counts distinct lines, and still demands one for each account.
