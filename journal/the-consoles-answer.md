# Leading with the answer

**The problem.** A page of results began with six controls and a chart. To learn whether a number could be used, one had to find its row, read its interval, and then read up to five paragraphs of marks.
The console also could not retire a job, and refused a reader only after "this cannot be undone".

| Option | Verdict |
|---|---|
| Add up the rows in the page, as `6e780f4e` did for its headline | Rejected. Those sums bypassed the estimates and the marks |
| Have the front judge each row | Not built. The judgement is of the number that the page has chosen, and changes no number |
| **Show the chart's own total first, with one line** | Chosen |

*Usable* means no mark, no lower bound, no withheld cohort, and an interval within 2.6 points or 10%. Those are the widths that the twenty example questions are held to. For a rate of 0.3%, 2.6 points is no real test, and the reader must look at the interval beside it.

`GET /api/caller` lets a page hide what its token cannot do. The front still decides. Asking it side by side with the job broke the test that a job named `..` leads to no further request, so it is asked afterwards.
