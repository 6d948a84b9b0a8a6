# JN19: days without a launch were left out of rates

**Found by.** A reading of `0a02a54c`, and of [our own page on coverage](../measuring-coverage.md).

**How it showed.** A phone was on for five days, and its app was launched on the first and the sixth. Its upload covered one day. An event launches the app, so days with events were always covered, and rates read high. The same befell an app that is run only with a network, on its days without one.

**Cause.** We had argued that a day without a launch looks like one on which the phone was off. That is wrong: the system says how long it has been on.

**Fix.** Each launch also covers the days since the device started, back to the last launch. The clock is the one that goes on during sleep.

**Test.** `jn19_the_days_since_` in `sdk`, which covered 1 day for 5 without the fix.

**Cost, and what is left.** Phone-days rise, and rates fall, as apps are updated. A phone that was on while its user ignored the app counts those days too, as it would have if its daily task had run.
The days between the last launch and a restart are still unknown: a phone that was off for them, and one that was on and restarted, have the same files and clocks. To count them all read 26% low on a fleet of which 6% are on only on Sundays. `known_issue_jn19_` shows the restart.
