# IS1, M3: a thawed issuer took the register back from its replacement

**Found by** an independent test of `7b0cf15e`, after `an_issuer_that_was_replaced_while_it_was_frozen_…` had failed in CI.

**How it showed.** An issuer froze just after the first token of a new run, was replaced, and thawed. In 11 of 18 rounds it then answered 409, and its working replacement 503 for as long as both ran.
The test printed "a second token" for any answer but 503, though no second token was given.

**Cause.** The holder takes the register over from itself whenever a snapshot is due. It did that as a newcomer does: it read the highest ballot, and bid one more, whoever held that.

**Fix.** Once a holder has won a ballot, it only *renews* it. The new ballot is the very next in order: the same number, and the process's random 64 bits plus one. Whoever has outbid the old ballot has outbid that too,
so the keepers refuse it, and the old holder stands by. An earlier release's successor is protected as well, since nothing changes on the wire.

| Considered | Why not |
|---|---|
| Look first, and give up if the highest ballot is another's | It can freeze between the look and the bid |
| Bid the last number plus one, without looking | A successor has that same number, and the random halves decide. The thawed one wins half of the ties, and a promise cannot be taken back |

**Cost.** None. A renewal makes the same two round trips.

**Tests.** `desk::freezing::a_holder_that_freezes_as_it_renews_…` freezes the desk at that very moment, by no longer polling it. Without the fix it said "it has taken the register back".
`a_renewal_outbids_its_own_ballot_and_no_successors` has the rule. The cluster's tests still demand 503, and now print the answer that they got.
