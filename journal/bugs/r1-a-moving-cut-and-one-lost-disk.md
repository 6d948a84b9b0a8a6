# R1, V1, M1: one lost disk lost acknowledged uploads, after a cut had moved

Found by the independent review of `998b8ca`.

**How it showed.** C is cut off and removed. The cut moves to B, and A and C go on in a new generation. Later A loses its disk, and A and B start before C.
They report no loss, and C sets the only good copy aside. A release was served without 253 of 900 saved uploads. The ledger lost entries in the same way.

**Cause.** A cold start had a shortcut: any majority of machines that had run since they caught up could start without the rest (see [a cut that moves](../retired/a-cut-that-moves.md)).
That start was safe, but it counted C, whom the next cold start would excuse. Counting only members is not enough (M1), because B may know of a removal that A does not yet know to be committed.

**Fix.** The shortcut is gone, so every cold start waits for every machine that may be a member. The invariant and its three rules are at the head of `replica/src/cold_start.rs`.
So that a moving cut still costs nothing, a leader removes a member after 3 s only if its machine has said that its id has ended. A member that is merely silent stays for 60 s, and until then the cut is plain Raft.
A narrower shortcut was shown to be safe too, but with that change it would seldom be used, and it let a replaced process start a generation ([O1](o1-a-replaced-machine-woke-up.md)).

**Tests.** In `replica`'s `group`: `one_empty_disk_loses_nothing_after_a_cut_has_moved`, the two `one_old_disk_loses_nothing_`, `a_machine_whose_removal_only_the_leader_knows_to_be_committed_starts_no_generation`
and `a_silent_machine_keeps_its_vote_`. The first four reach a removal with a cut that rejects calls, and the last by waiting. In `model`: `two_cold_starts_after_a_removal_lose_nothing`, and random walks of three machines and of five.
In the simulator, `long-chain` is a default round of both scenarios, and some of its cuts reject calls for the same reason. On real processes, `make long-accidents` runs
`one_wiped_disk_leaves_no_release_short_after_a_frozen_machine_lost_its_vote`. The unit test that demanded the shortcut now demands the wait.

**Cost.** Three waits, and no loss.
- If a machine falls silent for good and another restarts within 60 s, the group needs `tally machine lost`. That window was 3 s.
- A cut that moves after more than 60 s, or after 3 s if it rejects calls, stops receipts until it heals.
- If the leader dies while a restarted machine has caught up but does not vote yet, the other two now wait for it.

A `Report` has two fields fewer.

## The attempt to break it

An independent review played 60 new seeds of `long-chain`, and 60 more with slow restores, and none failed. By reading, `awaited` is now the only way to go on without a machine, apart from a declaration.
The unit test that took the place of the shortcut's is stricter about safety, and the old one's check that five machines keep four voters is still made by another.
The planted bug `moving-cut-stops-the-group` fails 12 of its 20 seeds, all of which pass without it.

A later review read the whole crate for an order of faults that loses a commit while most disks survive, and found none. It followed a crash at each point of installing a checkpoint over a log that conflicts,
the order in which `whole` and `invited` reach the disk beside the entries that justify them, and a change of membership by a leader that has not yet committed in its term, which openraft refuses.
It walked groups of four and of seven, 8,000 walks of each with hung disks, and played 60 new seeds each of `long-chain`, `last-good-copy` and `unsynced-writes`. None failed.

## The long test abandoned an upload
`one_wiped_disk_leaves_no_release_short_after_a_frozen_machine_lost_its_vote`, which only `make long-accidents` runs, later failed twice in two runs. Its release held all ten acknowledged uploads, and one more.
The test sends that one while the group waits for a dead machine, and gave up on it after ten seconds. It had reached a log, and was committed after the cold start. An upload without a receipt may count, so the test was wrong.

That upload's phone now retries after the recovery, and must be told `saved`. No acknowledged upload is sent again, so the retry can hide no loss. The release must still hold exactly the acknowledged uploads, each once.

Someone who did not write that change read it, and ran the new test. The old one was wrong: it demanded that an upload with no receipt be absent, which nothing promises.
The new one has the same faults and times, and still demands that the release equal what was acknowledged. No wait lies between a receipt and the line that forgets its upload, so the timeout cannot cause an acknowledged upload to be sent again.
