# Q2: a flipped bit waited unseen, and replacing another machine then lost the day

Found by the independent review of `998b8ca`.

**How it showed.** One bit flipped in an old chunk on the leader. Eighteen hours later a follower got an empty disk. Sending it that chunk ended the leader, which set
its whole folder aside. With two disks empty, the day's release of 400,000 saved uploads was lost.

**Cause.** A frozen part is written once, and nothing read it again until it was needed.

**Fix.** Every replica, of a group or of the ledger, reads all the parts of its checkpoint over and over, past the kernel's cache (`replica/src/node/scrub.rs`).
It logs a warning for a damaged part, and fetches a frozen one from a peer by its role. For any other it takes a new checkpoint. Its log and its vote stay.

**Test.** `f11_a_bit_that_flips_in_an_old_part_is_mended_from_a_peer_before_another_machine_needs_it`, in `replica`'s `group`.

**Cost.** Reads of up to 32 MiB a second, for at most a fifth of the time. The peers' protocol has a new message. Damage that a transfer or a sort meets before the next
pass still makes the replica rebuild, and the log, which every checkpoint replaces, is still verified only at a start.

## The attempt to break it

With the scrub taken out, the test fails. By reading, a part is replaced only under the shelf's lock and only if the newest checkpoint still has it, a peer verifies its copy before it sends it, and every frozen part of an aggregator's chunks
or the ledger's blobs fits in one message. The manifest and the log's head are not read again, any more than the log is. Damage shows only as a warning in the log. Nothing else was found.

## The log, its head and the manifest

A review of `0a02a54c` noted that these were still read only at a start. The scrub now reads them too. The head and the manifest are written anew from memory. After damage to a segment, the replica starts a new one, takes a checkpoint and purges the old.

**Test.** `q2_*`, in `replica`'s `group`, damages another of the three on each machine.

**Cost.** Each pass also reads the log from the disk, at the same pace, with one segment of up to 64 MiB in memory.
