# The console draws what it is given

The results page added cohorts up, worked out intervals, differences and due times, and judged whether a schema had outgrown a job. Rust did all of that too. An independent test found twenty faults in the page, and most of the wrong numbers were places where the two differed.

| Option | |
|---|---|
| Mend the copy | Intervals had just become lopsided and marks had been redesigned, so it would have been written a third time |
| One new route that serves a whole chart | Fewer requests, but `tally console` verifies releases one by one, and the page could keep none of them |
| **Use `by`, which the routes had, and add `compare`** | Chosen. The page finds a row by its labels |

A served report also has its caveats in words, so the page has no list of their kinds, and shows one that it has never heard of. A job's summary has its next release.

**What it cost.**

- A chart of a job with bounds of its own makes two requests for each release, where it made one.
- A job that groups by `hours_ago` at first had its estimate for an hour only cohort by cohort. Sums now add it up over cohorts and average it over hours, as the page had done.
- Two models that lack different cohorts are compared by the weighted mean of the differences in the cohorts that both have. The page had weighed the counters and divided afterwards. For a rate the two agree but for their weights. For a percentile it is a mean of differences.

`console_results.rs` compares the chart, the tables and the CSV with `tally release`, for every number of four jobs under every set of filters.

Most of those faults at first had tests only against a made-up API. `console_lives.rs` now plays five days on a real deployment, in which jobs renew, are retired and change their questions, and repeats the steps of each in Chromium.

**The last copies.** The page still knew the grace, which releases are of which length, which of those are short, and the limits beyond which a job has no measures. It had only two of those five limits.
A listed release now has `due`, `lengths` and `short_of`, and a job's report has its `measures`. `tally console` works these out from the verified job, and does not take the front's word.

The first test of agreement had one release, and looked at one row of one model. It now has two releases of each of seven jobs, and checks every point, cell and difference of each view.

To see that `console_lives.rs` can fail, we gave the browser the pages of `0a02a54c` over today's API. Each of its 16 tests failed, at the assertion for its own bug, or at the first if it has several.
