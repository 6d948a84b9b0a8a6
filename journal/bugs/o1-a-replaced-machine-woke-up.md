# O1, M3: the old process of a replaced machine still spoke for it

Found by the independent review of `998b8ca`.

**How it showed.** A machine freezes, is replaced at a new address, and wakes. With one replica briefly out of touch and the two others restarting, saved uploads were lost although no disk was.
With the shortcut of [R1](r1-a-moving-cut-and-one-lost-disk.md) gone, it took one empty disk as well.

**Cause.** Peers knew a caller only by its machine's number. The old process could still dial them, and it answered its own poll, so nobody waited for the real machine.

**Fix.** Each process draws a nonce, and the process that speaks for a machine is the one that answers a new call to its address. A leader dials back before it admits anyone.
A coordinator has enough peers dial it back to make a majority with it: once before it asks for promises, and again when it has them. It also hangs up on everyone, and
polls them on new connections, where only the process that made a promise can report the id that goes with it. A refused process says why in its status and its log.

It is the coordinator that checks, and not those who promise, because a machine that can dial nobody must still be able to promise ([R2](r2-a-cold-start-that-looped.md)).

**Tests.** `the_old_process_of_a_replaced_machine_is_refused_and_told_why` and `the_old_process_of_a_replaced_machine_and_one_empty_disk_lose_nothing`, in `replica`'s `group`.
The walks in `model` keep old processes alive, with old connections to them, and `a_walk_fails_once_any_defence_is_taken_out` shows that they need this check.

**Cost.** One more handshake for a join, and three in turn for a cold start. If only two of three machines are up, each must be able to dial the other before they can cold-start.
The peers' protocol has new messages. A machine that has not yet been given the new `moves.txt` still takes the old process for the real one.

## The attempt to break it

By reading, a replaced process can neither join nor coordinate, nor have its promise count, once a majority has the new `moves.txt`. The fix has one more cost. After a power cut, a member that can dial but cannot be dialled
used to coordinate the cold start itself. Now the group waits for it, or for `tally machine lost`, since nothing tells it from a replaced process.

A later review reasoned that a machine whose disk hangs must stop its id before a cold start goes on, since the old process of a replaced leader could otherwise still commit with it. [R4b](r4b-a-restart-beside-a-hung-disk.md)'s fix does so.
