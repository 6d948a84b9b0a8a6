# KD21: the console's audit command accused an honest log

**Found by** an earlier review of the console, and again by a test of `0a02a54c`.

**It showed** as "FAILED missing: /log/tile/entries/000". Also, updates stopped while a list had the focus, an epsilon of 0.004 read as 0, and after a failed request a filter stood above unfiltered numbers.

**Cause.** The command had the page's own address, and `tally console` serves no tiles. The page took focus for an open list, kept two decimals, and never retried a choice.

**Fix.** At `tally console` the command takes a front from `fronts.txt`. Only an open list holds updates up. Small numbers keep two digits. After a failure the controls go back, and the choice is tried again.

**Test.** "the command that Transparency gives passes an honest log", which runs it. `lives.test.js` has the other three on a real deployment: "open pages follow a job's cost, though a list has the focus", "a small epsilon has its digits" and "a filter that could not be fetched".

**Cost.** None.
