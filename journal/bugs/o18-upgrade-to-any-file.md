# O18: `tally upgrade` logged any file, and waited without end

Found by the independent review of `998b8ca`.

**How it showed.** A line of text was logged as a build. The right file then made two new groups for each old one.

**Cause.** Nothing looked at the file, and the groups of the failed upgrade counted as old groups that need successors.

**Fix.** The command refuses a file that is not a whole ELF program, or is `tally` itself. It makes no successor for the groups of an added build that
has never served, and drains them with the rest. Another program still passes the check, since only running it could tell. The command then waits, and
says how to call it off.

**Test.** `mishaps::an_upgrade_logs_only_a_program_and_makes_no_successor_for_one_that_never_served`, in `commands`.

**Cost.** None.

## The attempt to break it
`/bin/true` was logged as a build. That is [O18b](o18b-upgrade-to-any-program.md).
