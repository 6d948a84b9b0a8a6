# R12: a later leader's uncommitted entry passed for an earlier commit, so a loss went unreported

**How it showed.** It was found by reading, and then shown on `decide` and in the model's walks. It was not shown on running replicas, and it takes a majority of bad disks.

The leader of term 1 writes entries 6 to 9. The leader of term 2 lacks them, and writes its blank entry 6, which nobody else stores. The first leads again in term 3, and commits its entries.
A follower has applied entry 9, and has yet to receive term 3's first entry. Then the disks that hold term 3 are restored from backups. The deposed leader of term 2 has the most advanced log, and wins the cold start.
**No loss was reported**, although the follower's disk proves one. By reading, that disk would not have been set aside either, so its state would have kept commands that the group's log lacks.

**Cause.** A lineage recorded only where each generation ended, and `Lineage::holds` took every lower position for part of it. That is true only if the end was committed. Comparing the indexes as well would not do, since a log can end with the blank entries of several leaders.

**Fix.** A lineage now has the last entry of every leader. By Raft's log matching property, a log has an entry exactly if it has that entry or a later one of the same leader and term. So `holds` is exact, whatever was committed.
It decides whether a loss is reported, whether a disk is set aside, and whether a log may be overwritten by a copy. Each machine builds the lineage as it applies entries, so a generation's first entry no longer carries one.

`would_undo` keeps the old comparison, now named `reaches`. A good disk of a deposed leader may lack a commit, and must not be passed over for that. So who wins and who is awaited have not changed.

**Tests.** The planted bug `later-term-covers-a-commit` puts the old comparison back. The first two of these were seen to fail with it. All three pass without it.

- `a_later_leaders_uncommitted_entry_does_not_pass_for_an_earlier_commit` tells the story to `decide`.
- `a_report_names_exactly_the_entries_of_its_log_whether_or_not_they_are_applied` uses a real store.
- `every_log_can_tell_which_of_the_commits_it_holds` compares every log of 1,000 walks with every commit. It demands that the case arises, which it did 121 times.

**Cost.** The lineage grows by some 30 bytes with each election, where it grew only with each cold start. Until [R12b](r12b-reports-grew-with-every-election.md) it was never shortened. It is in every checkpoint and every answer to a poll.
A message holds 34 MB, which is about a million elections. The format of a generation's first entry changes.

## The attempt to break it
It found no false loss, and one way to stop a cold start for good, which is [R12b](r12b-reports-grew-with-every-election.md).

**Read.** A lineage changes together with the last applied entry, and a checkpoint carries both. So a purge, a crash or a checkpoint from the leader cannot part them. The unapplied entries are added afresh for each report, so a truncation leaves nothing behind.
A poll can fall between the purge for a leader's checkpoint and its installation, and then lacks some leaders. But a plan is made only from the reports after the promises, and a promise first installs that checkpoint.
A leader answers a join after it has applied the admission, and so with the ends of all earlier generations.

**The tests and models that changed** are as strict, by reading. Both models now build the lineage with the replica's own `note`, and their properties are the same. The walks' new test checks `holds` against the true chain of entries.
R8d's changes compare the highest named generation where they compared the only one, or demand the whole set. R8f only removes an excuse from the walks.
