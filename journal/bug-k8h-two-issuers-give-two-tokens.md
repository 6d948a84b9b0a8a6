# K8h: two issuers that run at once give an account two tokens

This bug is open. It is older than the fix of [K8f](bug-k8f-the-issuer-waits-for-a-dropped-replica.md), and the documents only warned of it.

**How it shows.** The issuer is frozen, a second starts from its configuration with an empty disk, and signs for an account. The first thaws, and signs another request of that account.
So the account can upload twice a day, which breaks promise D27 of `promises/`. It takes an operator who starts a second issuer, and a caller who can reach both.

**Cause.** An issuer reads the copies of its register only when it starts. Each process appends to a file of its own, and the keepers take lines from any.

**What a fix would take.** A fence. An issuer that starts would first write a rising epoch to most of the replicas and three witnesses, and only then read them. Those would refuse the lines of a lower epoch.
Every set that can hold a line meets that one, so either the new issuer reads the line or the old one cannot answer. That changes the routes and the disks of both kinds of keeper, and was not tried for lack of time.
Having each issuer look for the other's lines is not enough: one may be answered by the replicas while the other is answered by the witnesses.

**Test.** `issuing::known_issue_k8h_an_issuer_that_was_replaced_while_it_was_frozen_gives_no_second_token`, in `commands`, is expected to fail.
