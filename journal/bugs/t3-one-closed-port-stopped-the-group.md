# T3: one closed port on the leader stopped the whole group at midnight

Found by the independent review of `998b8ca`.

**How it showed.** The leader's third port could not be reached. At midnight the group gave no more receipts, though two replicas were well.

**Cause.** The leader appended the new sealing key's entry while it alone held the key. Followers could not fetch it, so they refused that entry and all after it.

**Fix.** Whoever draws a key dials its peers, gives it to them, and proposes it only once a majority has synced it. So the leader's own port no longer matters.
Rotation is a duty of its own: while it fails, the group goes on under the old key, and after ten seconds the leader hands over.

**Tests.** `a_leader_whose_peers_cannot_fetch_its_keys_stops_nothing_at_midnight` and `a_key_that_no_peer_can_be_given_holds_up_no_other_entry` in `accidents`.

**Cost.** Two more kinds of request between hosts, and a handshake and a sync before each new key.

## The attempt to break it

The fix was taken out, so that a key was proposed before any peer had it. `a_key_that_no_peer_can_be_given_holds_up_no_other_entry`, which then made no end in 170 seconds, depends on the fix.
The other test still passed, presumably because a leader that commits nothing now gives way.
That test now also demands that the leader never gives way for that reason. With the fix out again it failed, and the leader's log said "it can commit nothing". With the fix it passes.
