# N7: the console did not say which releases were partial

Found by the independent review of `998b8ca`.

**How it showed.** A day that lacked 16 of its 24 hours was drawn and written as a whole one. A day that lacked all 24 was explained as "Too few phones to release".

**Cause.** `hours_missed` was only counted, for one line of the legend.

**Fix.** Every total carries its release's marks. They are shown in the chart, its tip, the table and the breakdown, with the number of hours. An empty release that missed every hour is shown as not collected.

**Test.** "a partial release is marked, and one that missed every hour was not collected", in `tools/browser/large.test.js`.

**Cost.** None.

## The attempt to break it

By reading only. The mark is on every total of the release, and so reaches the chart, the table and the breakdown.
