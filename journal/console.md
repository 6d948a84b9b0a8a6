# The console

## Getting past the certificate
Fronts speak only HTTPS, under an authority that `tally init` makes. A newcomer's first sight of the console would be
a browser's warning page. These were weighed on paper, and only the last was built.

| Way | Verdict |
|---|---|
| Click through the warning | Teaches the wrong habit, in a product about trust |
| Install the authority in the browser | Its key lies in a folder, and could then vouch for any site |
| A plain-HTTP port on the front | A production switch that sends tokens in the clear |
| A local proxy that adds the token | Any user of the machine, or a page that rebinds DNS, becomes an engineer |
| **A local proxy that adds nothing** | `tally console`. It checks the certificate, and the token travels after the link's `#` |

Only the demo opens a browser, because other users can read a command line, and the link in it holds a token.

## The chart library
uPlot is 51 KB and draws on a canvas. Observable Plot with D3 is 492 KB and draws SVG. We took Plot without building
both: hatching, dark mode and the tests' questions ("how many points are there?") all come free with SVG. The price is
the size, and inline styles in the content security policy. The breakdown is a table with bars in it rather than a
chart, so that it works with a screen reader and folds on a phone.

## Unknown is not zero
- A sum over cohorts is the easy place to lie: a dip may be only a cohort that fell under the threshold. Such sums are
  marked, and no difference is taken from them.
- Withheld totals are crosses in a lane above the plot. On the axis they would read as zero.
- Two intervals at the same time hid each other, so we drew the series 8 px apart. With 48 releases on the screen that
  looked like one model lagging the other. They now stand apart only when releases are few.

## Creating a job
We first meant the page to post back the job that its plan returned. But JavaScript rounds integers over 2^53, and that
route does not ask whether phones would answer. `POST /api/sql/jobs` compiles again, refuses what phones would, and
gives the same job for the same name and SQL, so a retry cannot spend privacy twice.

## CSV
The page first wrote its own, filtered and with a status column. We dropped it for the API's export: two layouts for
one job's numbers would have broken somebody's script.

## Tests
They run against `tally demo` itself, with one hour declared lost in its ledger, and against a new deployment whose
aggregators are paused. Only the month-long job with a million sites is made up. The first run found an empty chart:
a rule that hid empty boxes hid the chart's, which waited for a width before drawing. Two other tests had passed over
that blank page, and now look for points. Playwright is held at 1.56 because the current one needs Node 20, and
Debian 12 has 18.

## Not done
Rates, which need two jobs joined. Other fronts' health, and witnesses' beyond their signatures: a front knows no
address for either. Browsers other than Chromium have not been tried.

## Differences and trials

- If either model lacks a cohort, the difference of a quotient is the mean over the cohorts that both have, each weighed by its smaller side's uploads. Counts then have none.
- A front runs one trial at a time, on one thread of low priority, for at most 20 seconds.
