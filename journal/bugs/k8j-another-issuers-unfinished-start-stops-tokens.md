# K8j: an issuer that died while it started left keepers refusing the one that served

**How it showed.** A second issuer starts on another disk, reaches the ledger's replicas and one witness, and dies. The first is not shut out, and goes on with the other three witnesses.
With one of those down, it gave no token, though only a minority had failed. That broke promise B2, and the table in `docs/tokens.md`.

**Cause.** It came with the fix of [K8h](k8h-two-issuers-give-two-tokens.md). A keeper refuses every term below the highest that it has seen, and an issuer that served never raised its term.

**Fix.** An issuer that a replica refuses waits 10 s for the other to take over. If it is not shut out by then, and most of the replicas and three witnesses answer, it starts again within its process.
It stops its clerk, takes a higher term, reads the copies, and drops its tables. Requests that were judged in the old term are answered with 503, since the other issuer may have signed for the same accounts.

This is an ordinary start, so the argument against a second token is unchanged, and does not rest on the wait. An issuer calls most of the replicas before any witness, so a replica's word is enough, and a witness that lies cannot cause such a start.

**Tests.** In `issuing::` of `commands`, these timed out without the fix and pass with it:
- `an_issuer_wins_back_the_keepers_from_another_that_died_while_it_started`
- `an_issuer_that_wins_back_the_keepers_gives_no_second_token_to_a_request_that_was_waiting`, in which the other issuer has signed, and only one witness that answers remembers it. With the planted bug `request-outlives-its-term`, it fails with "a second token".

**Cost.**
- Tokens pause while the issuer reads its tables again, which takes some seconds for 40 million accounts. That recurs every 10 to 15 s for as long as another issuer keeps calling the replicas without taking over, and that one's start is interrupted each time, though it keeps what it has read.
- If the other finishes just after the first has checked, the first takes the register back from it. `tally status` then says of the other that it is shut out.
- A single witness that has a higher term, of which no replica knows any more, still counts as down.

## The attempt to break it

It found no second token.

**Run.** Sixteen clients asked two issuers for different tokens for the same accounts, through six rounds. In three, the second issuer froze when it had reached one witness. In the others it had signed, and one witness lost its register while another was down.
Each time the first took the register back after about 10 s, and the second was thawed just then. The first signed for 1,225 accounts and the second for 1,028, and none got both. Where the second was still starting, it took over again, as the last to start does.

**Only read.** The desk stops before the term rises, and drops its tables before it judges again. What the keepers hold is forgotten at each start, and a commit carries its term, so nothing is answered across one.

**One more cost.** If most of the replicas, or two witnesses, fail just after the check, the first issuer gives no token until they return, as at any start. Without this start it could have gone on with the other kind of keeper.
