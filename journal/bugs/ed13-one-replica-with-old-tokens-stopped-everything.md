# ED13, RS4, RS5: one replica with old tokens stopped every check-in

Found by two independent tests of `0a02a54c`.

**How it showed.** After a rotation of the roles' tokens, `ledger-1` came back with its earlier file. It was ready, but every process that started afterwards got its 401 and tried no other: 0 of 10 phones checked in (ED13, RS4).
An aggregator with such a file kept the ledger from getting keys. A ledger's leader that had missed its restart was refused by the groups, and kept the lead. `tally status` passed until the offers ran out, and then blamed the group (RS5).

**Cause.** `Replicas::call` moved on only after an error or a 503, and preferred whoever gave any other answer. The leader counted only those two as failures of its duty. The status looked at the present slot alone.

**Fix.**
- One function, `Response::holds_for_all`, says whether an answer ends the search. A refusal does so only if it is Tally's own judgement of the request. An unknown token, a 5xx, an unknown route and a proxy's page do not.
  The leader's duty and the test for an absent blob go by the same function.
- `tally role-tokens retire` revokes every role's old token. A proposer that finds its own among them is not ready, and lets the others lead.
- The status names the nodes that refuse its token. It fails while tomorrow has no offer, with the last answer to the request for a key.

To move on after every refusal would be simpler. But then each "no such job" would wait out a frozen front, for a minute.

**Tests.** `sick_replicas` in `transport`; `sick_peers::` in `commands`; `a_leader_whose_token_a_group_refuses_passes_the_lead_on` and `while_tomorrow_has_no_offer_…` in the ledger's `cluster`.

**Cost.** A wrong token is shown to every replica before it is refused. The status fails for the moment after midnight in which the next offer is being logged.
