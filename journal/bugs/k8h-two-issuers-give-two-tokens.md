# K8h: two issuers that ran at once gave an account two tokens

**How it showed.** The issuer is frozen, a second starts from its configuration with an empty disk, and signs for an account. The first thaws, and signs another request of that account.
So the account could upload twice a day, which broke promise D27 of `promises/`. The bug is older than the fix of [K8f](k8f-the-issuer-waits-for-a-dropped-replica.md).

**Cause.** An issuer reads the copies of its register only when it starts, and the keepers (the ledger's replicas and the witnesses) took lines from any process.

**Fix.** A fencing token. Every request for the register carries the issuer's term. A keeper syncs the highest term that it has seen before it answers, and refuses lower ones. So reading at a start is what takes over.
Every set that can hold a line shares a good disk with the set that a starting issuer reads, so either the new issuer reads the line or the old one cannot answer it. `issuer/src/copies.rs` has the argument.

A term is the time and some random bytes, but safety does not rest on the clock. An issuer that is refused while it starts takes a higher term and reads everything again. It believes one replica or two witnesses, so a witness that lies cannot keep it from starting.
Once it has started it raises its term only by starting again. When a replica and two witnesses have refused it, it is shut out: phones are told to try later, it is not ready, and `tally status` says why.

"The last to read may write", with no order, would not do. An issuer must later take over a keeper that was down at its start, and the replaced issuer could take a keeper back in the same way.

**Tests.** In `issuing::` of `commands`:
- `an_issuer_that_was_replaced_while_it_was_frozen_gives_no_second_token` was the known issue's test. That waited for a 409 from the thawed issuer, which cannot know the account. It now demands no signature until `tally status` names the cause, and the 409 after a restart.
- `a_replaced_issuer_stays_shut_out_though_a_minority_of_the_keepers_forget_its_successor`
- `of_two_issuers_that_start_at_once_one_serves_and_no_account_gets_two_tokens`
- `an_issuer_takes_over_from_one_whose_clock_was_far_ahead`

The planted bug `replaced-issuer-is-admitted` gives every issuer the same term. With it the first three fail with "a second token". All of `issuing::` passes without it, as do 20 seeds of the simulator's round `issuer-power-cuts`.

**Cost.**
- The routes under `/v1/registers` need `?term=`, and each keeper has a file `issuer/term`, which it replaces at each start of an issuer. A keeper that cannot write, as when its disk is full, can no longer be read at a start.
- An issuer that is started by mistake shuts out the one that serves, until that is restarted.
- If an issuer dies while it starts, and the next starts **on another disk** with an earlier clock while the only keeper that heard the first is down, that keeper refuses it until it starts again, which it now does by itself ([K8j](k8j-another-issuers-unfinished-start-stops-tokens.md)). On the same disk this was [K8i](k8i-a-start-that-was-cut-short-outranks-the-next.md).
- A thawed issuer may write down a request before it learns that it is shut out. It never signs it. But if that line is read at a later start, the account has two requests on file, and a repeat of the signed one is refused too, as with any unanswered line that turns up late.
- A keeper's lost disk counts as good again only once the newest issuer has refilled it. A replaced issuer that hears from no keeper that remembers its successor is beyond the faults that the register bears.

## The attempt to break it

**No second token was found.** One way to stop tokens was, and is fixed: [K8i](k8i-a-start-that-was-cut-short-outranks-the-next.md).

**Run.** K8i's test, and all of `issuing::`. The test with bad disks killed the second issuer, so its last check, that this one signs no more, could not fail. It now freezes it, thaws it after the first has taken the register back, and demands a 503 from it.

**Only read.**
- Keepers that are wiped one after another, and refilled by the replaced issuer. That issuer remembers each refusal, so once a replica and two witnesses have refused it, it stays shut out whatever is wiped later. To sign again it must be cut off from the keepers that remember until they too are wiped, with no newer issuer running. That is the last of the costs above.
- Issuers that start against each other under partitions. The argument uses only the order of terms at one good keeper, and a term never changes during a read. An issuer that is shut out never raises its term, so they cannot take turns for ever.
- A witness that lies. The second highest term that witnesses name is no higher than an honest one, so a liar can neither shut an issuer out nor use up the terms.
- A keeper with a full disk counts as down at a start. It takes most of the replicas, or two witnesses, to hold the start up.

**What is left.** An issuer on another disk can leave a higher term with too few keepers to shut out the one that serves, if it is stopped while it starts. That was [K8j](k8j-another-issuers-unfinished-start-stops-tokens.md), whose fix lets an issuer that is not shut out start again by itself.
If just one witness and no replica that answers has such a term, a start needs the other three witnesses.
