# PH1, JN19: phones that run at uneven hours skip days, and rates read high

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** Ten phones ran on each of four days, and 19 and 20 of their 40 check-ins were missing. Over 410 hours they reported 242 as covered.

**Cause.** The timetable took the next gap between runs to equal the last. And only a check-in or an event marked a day as covered, so quiet days without one were left out of every denominator.

**Fix.** The first run of a day checks in: see [the timetable's redesign](../a-timetable-that-guesses-nothing.md). A day is covered if Tally was open on it.

**Test.** `ph1_`, `jn19_` and `any_pattern_of_runs_` in `sdk`.

**Cost, and what is left.** The first opening of each day writes the state. A day on which the app is launched only because it has something to record still has no quiet counterpart.
