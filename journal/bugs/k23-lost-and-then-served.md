# K23: a release was called lost, and then came

**How it showed.** A release was served. Then its group and the ledger both lost their disks, while the only front with a copy was down. Another front answered 410 `lost`, although the copy would bring the release back.
The same could happen for a moment when two clones raced a release: the loser logged the hour as lost just before the winner stored its numbers.

**Cause.** A front took a group's word that it had lost an hour as proof that nobody had the numbers. The log records that a release was charged, and not whether its numbers ever left the group.

**Fix.** A charged release is never called lost. Without its numbers it is `pending`. `lost` is left for releases that the log itself will refuse to charge, and for those whose keys no one build may read.
`tally status` lists such a release as pending because its group no longer has the numbers, and TallyReleaseLost still pages for it.

The three judges excused `lost` for a release that was charged before its group lost its disks. They now excuse `pending` in that case instead. `lost` needs the loss of the slots' counts.

**Tests.** `f10_a_release_that_was_served_is_not_called_lost_after_its_group_is_wiped_too` in `attacks`, which also demands that the release comes back. `a12_of_clones_that_race_a_release_only_one_lets_numbers_out` no longer tolerates a passing `lost`.

**Cost.** If a group loses most of its disks in the moment between a release's charge and the storing of its numbers, that release stays `pending` for ever, where it was rightly called lost before.
To tell the two cases apart, the log would need a second entry for each release, to say that its numbers were stored, and no front could serve them before it.

## The attempt to break it
The servers held. In the new scenario `numbers-lost-for-good` of `promises/`, releases are charged while no front runs, and then the group and the ledger lose their disks. The charged ones stayed `pending`, and the others were `lost`.
The same faults under the harness of `outside/` left releases pending too, and its judge excused them.

The judges' new excuse was too wide, and let a stuck release pass. That is fixed as [K23b](k23b-the-judges-excused-a-stuck-release.md).

Two things were only read, and are left as they are. `releases()` in `promises/play.py` still demands a final answer, which is the stricter rule. And `crates/checker/src/answers.rs` still excuses an answer that changes between
`lost` and numbers, but only after *every* server has lost its disk, the witnesses too. The log can then lose the charge itself, so this fix does not make that excuse needless. The loss of the ledger's disks excuses no such change.

## An end to `pending`
An independent test of `0a02a54c` saw 111 releases stay pending after restores, of which 70 had been served.

No server knows every front, so none can find that all lack the numbers. A deadline would bring this bug back whenever a front returned late. The operator's topology does name them.
So `tally release give-up` asks every front, the ledger and each release's group, and refuses while any such server is down. It logs a nonce that follows from the release, and from then on every front says `lost`.

**Test.** `k23_*`, in `accidents`.

**Cost.** It takes a command, which `tally status` names. If a disk with the numbers turns up later, [they are served after all](rs51-a-forged-entry-gave-up-a-release.md).
