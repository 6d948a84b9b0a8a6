# H21, KD16: rates for each check-in read high after an outage, with no mark

## The problem
An independent reading of the documents of `0a02a54c` listed this. A phone that misses a day, or whose upload is refused, sends two days' events in one check-in. Releases of whole days divide by [measured phone-days](../measuring-coverage.md). All others divide by check-ins, so their rates rose, and
nothing said so: the day after an outage has the usual number of check-ins. Estimates for the hours before midnight rose too. We had called this "exact as named", but a chart of it shows a wave.

## What moves such a rate
We first took any outage to raise it. But a phone uploads once in a UTC day, so an upload at a given hour holds the time since midnight, and its phone's *backlog* at midnight, whatever happens that day.
Only the day before matters. And an outage that ends before midnight makes the next day read **low**, since phones uploaded late.

| Option, weighed on paper | Verdict |
|---|---|
| Hourly releases of the coverage job | The only true measurement. It needs a share of that job's budget, 24 times its releases, and the new SDK, and in a fleet under a few million its noise exceeds the 5% that matters |
| The coverage job's daily release | It comes up to a day after the hourly release has been read |
| Call every such rate "at most" | False after a morning's outage, and a mark on every release is read on none |
| Correct the rate by the backlog | It would rest on a guess of the fleet's size, where a mark only points to one |
| **Reckon the backlog from yesterday's closes, and mark** | Chosen. It is known before the day's first release, for old jobs too, and readers work it out from the log themselves |

The fleet's size and usual backlog are the medians of the seven days before. Version 0.1 went by the busiest day, and by each hour's share, which is where [its marks](h1j-one-busy-day-marks-the-days-after-it.md) failed.
Coverage is still measured wherever it can be, and no number is changed.

`backlog.rs` plays 48,000 phones. These are the extra hours that it finds, each within 1.2 of the truth:

| The day before | Extra hours |
|---|---|
| No uploads | 24 |
| None after 18:00 | 8 |
| A tenth lost | 2 |
| None until 18:00, and then all | −7 |
| A launch that evening before, growth, one day with twice the phones, or a daily rhythm | 0 |

The test of the mark is `lacks::the_day_after_an_outage_…`. It costs a reading of nine days' closes for each release.

## What remains
A fleet that shrinks by over 5% at once is marked for four days. One that grows hides as large an outage, and an outage that returns on most days becomes usual. After several days without uploads the size is too low,
and after eight there is no mark. Under 10,000 phones, chance needs more than 5%.
