# V6b: a slot's grace ran while its group waited for a third witness

**How it showed.** After a cold start a group reached two witnesses for three hours, while the ledger reached all four. It told every phone to retry. As soon as it reached a third, it closed their slots, and a phone was told `closed`.

**Cause.** A group was out of service if it reached fewer than two witnesses, but after a cold start it needs three.

**Fix.** No time counts towards a slot's grace until the group has taken over its register. A reminder during that wait is a refusal too, which covers a group that loses touch with the ledger meanwhile.

**Test.** `f13_a_slot_keeps_its_grace_while_its_group_waits_for_a_third_witness_after_a_cold_start`, in `accidents`.

**Cost.** None.

## The attempt to break it

A second review attacked it by reading, and ran nothing. Whether time counts is decided in the replicated state, so a change of leader during the wait does not alter it. The limit of 24 hours still applies, as it should. It found no fault.
