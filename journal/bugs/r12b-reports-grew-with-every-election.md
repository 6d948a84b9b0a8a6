# R12b: every report grew with each election, until no cold start could finish

**How it showed.** [R12](r12-a-later-term-passed-for-a-commit.md) added about 33 bytes to the lineage for each leader, and nothing took them away. The lineage is in memory, in every checkpoint's manifest, in every answer to a poll or a join, and in each step of a cold start.
A replica that has no leader polls the others 25 times a second, and gives each a second to answer. A message holds 34 MB.

Three real replicas were given a padded lineage, in a test build on a loaded machine. With 30,000 leaders a test of a cold start passed. With 300,000 polls timed out, and it had not passed after 25 s.
With 1,200,000 every poll ended in a reset connection, and each replica waited for the other two.

A network that makes the lead change every second gets to a million elections in twelve days. No restart would have helped, since the lineage is on every disk.

**Fix.** When a replica applies a command, it forgets all but the last 16 earlier leaders of that generation. A generation's first position in a lineage now stands for all of that generation before it.

**Why it is safe.** A leader takes no command until it has committed an entry of its own. Raft loses nothing within a generation, whatever happens to disks, since no id is ever resumed.
So a log with a command holds all that its generation had committed before that leader, and their names tell nothing more. The leaders after the last command are R12's case, and all of them are kept.
Shortening can only turn an answer of `holds` from no to yes, so it cannot cause a false loss or set a good disk aside. It does not change `reaches` or the first start, so who wins and who is awaited are the same.

**Test.** `a_report_does_not_grow_with_elections_and_still_tells_which_commits_its_log_holds` gives a real store 10,100 leaders. It failed without the shortening, and passes with it. The models have no commands, and so never shorten a lineage.
The tests of `replica` and `model`, and 64 seeds of the simulator, passed in a build that also had [the fix of R8h](r8h-a-passed-over-disk-showed-no-loss.md).

**Cost.** No format changes. The lineage still grows with each cold start, as it did before R12, now by up to 17 positions and one for each leader after the generation's last command. That is [R12c](r12c-reports-grow-with-every-cold-start.md).

One answer is no longer exact. An entry that its own generation never committed can be inherited by a copy of the group that runs beside it. If a disk of that copy stops after applying the entry and before the copy's first, and returns over 16 elections later, it is not set aside.
No such entry was acknowledged. This was so before R12 too, after any number of elections.

## The attempt to break it

It found no lost commit that goes unreported.

**Run.** A throwaway copy of `note`, `shorten` and `holds`, in Python, met 400 random trees of logs. Each had three generations, deposed leaders and restores to any earlier log, and kept 1, 2 or 16 leaders.
`holds` was exact in all 181,344 comparisons of a log with a commit, and 1,553 of the 3,200 logs had been shortened. When any entry could shorten a lineage, and not only a command, 11 answers were wrong. This checks the rule, and not the Rust code.

**Read only.** `Member::commit` is the only writer of commands. It demands an applied entry of its own leader, and writes under that same leader. A shortened disk still names the same generations in a loss, since each keeps its last positions.

- The inexact case does not need two copies that run side by side. Two restores of most disks will do: first to a backup that holds the uncommitted entry, and then to a later backup of the same generation.
  The odd disk must still have stopped between applying that entry and the first of the generation that inherited it. Once it has applied that one, it is named and set aside.
- A generation whose leaders never apply a command still gains a position with each election, and keeps them for good if a cold start comes before its next command. The first command after the elections removes them otherwise.
