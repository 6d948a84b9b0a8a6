# G3b: a ledger replica that got heartbeats and no entries served its old state for ever

Found by an independent tester of the servers.

**How it showed.** The connections to one follower of the ledger stalled at their first large packet. Heartbeats have a connection of their own, and passed. Everybody who followed that replica stood still with it.
A front went on accepting a revoked token, no release came, and in the end uploads stopped. `tally status` called the replica a follower, and blamed the group.

**Cause.** That of [G3](g3-a-hung-ledger-replica-froze-its-followers.md), whose fix covered only a disk that hangs. A replica answered for as long as it was in touch, and that rested on heartbeats alone. Its callers move on only after an error.

**Fix.** Each heartbeat names the leader's last commit. A follower that takes more than 3 s to apply one that it has heard of is now out of touch, whatever the reason, until it has caught up or applies one in time.
So the ledger's replica answers 503 and is not ready, its callers try the next, and `tally status` says that it lags. The rule is in `replica`, so an aggregator says the same.

**Test.** `a_follower_that_hears_heartbeats_and_takes_no_entries_is_out_of_touch`, in `replica`'s `group`. It fails with the planted bug `lagging-follower-in-touch`. The tester's own scenario was run again, and held.

**Cost.** No message or format changes. A follower that is over 3 s behind, as under overload, is not ready meanwhile. Under this fault a revoked token still works for those 3 s longer.

## The attempt to break it

An independent tester made it on real processes, under load. Large packets to a follower were stalled: alone, and with its restart, a pause of the leader or a short full cut.
Each time both fronts refused the revoked token at once, and uploads and releases went on. When both other replicas restarted under that fault, the ledger waited for the sick one, as the operator's guide says of a member that cannot be dialled.
That run was stopped there, and its record was not checked.
