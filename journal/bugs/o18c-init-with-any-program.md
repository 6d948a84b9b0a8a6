# O18c: `tally init` took any program for the aggregator

**How it showed.** `tally init --aggregator /bin/true` made a deployment whose groups could never start.

**Cause.** Only `tally upgrade` looked for the marker of [O18b](o18b-upgrade-to-any-program.md).

**Fix.** `tally init` makes the same check, before it writes anything.

**Test.** `mishaps::a_deployment_is_not_made_with_a_program_that_is_no_aggregator`, in `commands`. It failed before the fix.

**Cost.** None.

## The attempt to break it

By reading, and by running its test again. It found no fault.
