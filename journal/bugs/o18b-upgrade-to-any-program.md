# O18b: `tally upgrade` logged a program that was no aggregator

**How it showed.** `tally upgrade /bin/true` logged that program as a build, and waited for its groups without end.

**Cause.** The command checked only that the file was a whole ELF program, and was not `tally` itself.

**Fix.** The aggregator's program holds a marker, and the command refuses a file without it before anything is logged. It does not run the file, since a program that was named by
mistake might do anything. The marker guards against mistakes only. Endorsers guard against a dishonest build.

**Tests.** `mishaps::an_upgrade_refuses_a_program_that_is_no_aggregator`, in `commands`. `an_upgrade_logs_only_a_program_and_makes_no_successor_for_one_that_never_served` used
`/bin/true` for a build that never serves, and now uses an aggregator whose machines are not started.

**Cost.** Two lines of measured code. A build from before the marker cannot be upgraded to.

## The attempt to break it

The marker is in the stripped release build of `tally-aggregator`, and is not in that of `tally`. The changed test still shows that a build which never served gets no successor.
`tally init --aggregator` did not look for the marker, which is fixed as [O18c](o18c-init-with-any-program.md).
