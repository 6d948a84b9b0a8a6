# R4, V2: one replica whose disk hung stopped its group

Found by the independent review of `998b8ca`.

**How it showed.** One machine's syncs never return. As leader it stopped releases at midnight, in the keyring's write. As follower it stayed ready, and one restart of another stopped uploads.
Once removed, it was still invited to every cold start, and none finished. In the ledger it served its old checkpoint for ever to whoever followed it. `tally status` passed, or blamed others.

**Cause.** Nothing timed a write, and heartbeats and polls need no disk.

**Fix.** Each replica watches its log's writer, one sync at a time, and the aggregator's keyring (`replica/src/node/watchdog.rs`). It withdraws once a write has lasted 10 s, or once the group has committed without it for 3 s of one write.
It then keeps no connection, tells callers that its disk hangs, names the disk in its status, and is neither ready nor in touch, so the ledger answers 503. A leader removes it at once.
When the write ends it returns, as from a cut. It does not exit, since a process that is stuck in a sync may not end.

Whoever is a member, or has been invited to a cold start, is awaited from then on. So a replica that was cut off writes to its disk before it asks to join, and a coordinator has any machine that it could do without
write before it invites it. No machine is ever dropped from a plan that has been made.

**Tests.** In `replica`'s `group`: the two `_whose_disk_hangs_withdraws_and_another_may_then_restart`, and `a_cold_start_does_not_wait_for_a_machine_that_lost_its_vote_and_whose_disk_hangs`.
In `accidents`: `releases_go_on_past_midnight_while_the_leaders_disk_hangs`, `uploads_are_saved_after_a_restart_while_one_followers_disk_hangs` and `a_ledger_replica_whose_disk_hangs_sends_its_callers_elsewhere`.

**Cost.** One disk that stalls for over 3 s while the others work now costs its machine its place, and an election if it led. If another replica restarts in the four seconds before the hung one is removed, or the hang begins inside a cold start,
the group waits for that disk or for `tally machine lost`, since it may hold the only good log. The peers' protocol has a new message and a new refusal.

## The attempt to break it

40 new seeds of `sick-minority` passed. A disk that is just too quick to be withdrawn stopped every cold start, which is [R4c](r4c-a-slow-disk-stopped-every-cold-start.md), and is fixed.
A restart that comes before the hung machine has been removed stops the group until an operator acts. That was reproduced, and is [R4b](r4b-a-restart-beside-a-hung-disk.md), whose fix also ends the wait that is listed under the costs above.

By reading, the limit of 3 s cannot withdraw a majority, since those who lack a committed entry are always a minority of the voters. `workloads/slow-disks.toml` was played in a debug build on an overloaded machine. At its full rate, twice, check-ins queued before any disk was slow, and the bar was missed, though with no election and no broken promise.
At a twentieth of the rate it met its bar, and nobody withdrew. One disk with syncs of 2.5 s stayed, and one with 4.5 s withdrew and returned, with no gap in receipts over 0.2 s. With all three at 4 s, one withdrew for a second, receipts paused for 12 s, and nothing was lost.
