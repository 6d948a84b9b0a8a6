# What the console implied

Its numbers matched the command's, and four times a reader still drew a wrong conclusion from `259f7c71`.

| Seen | Cause | Now |
|---|---|---|
| A model's rows added up to 3,746, and the chart had 3,140 | Each row is an estimate, and a sum is estimated afresh from the noisy totals | The table ends with the chart's number and says why. Exports take `by` |
| One region's numbers stood undimmed under another's name | Whichever request ended cleared the dimming | Only drawing clears it, and a request that was overtaken shows neither numbers nor a failure. The editor's plan is dimmed likewise |
| A retired job's line fell from 1,335 to 649 | Its last day lacked hours | No point that lacks hours is joined to the line, whatever the reason |
| Two jobs that each "cost 49%" did not fit | The jobs that measure them take over 2% | The default takes 44%, and the plan and the list of jobs say what is free |

**Making the rows add up was considered.** To define the total as their sum would lose what [estimating once](right-answers-by-default.md) gains. To scale the rows to the total would give one cohort
different numbers in different views, and in the CSV. Neither was built.

**A wrong guess** was that admission forgot the measuring jobs. It counts them. Only the figure on the page did not.

**Bars went below their numbers.** Beside them, a five-digit interval was broken in the middle of a number at 1,440 pixels. The first fix kept "25,010,000 to 32,419,000" on one line, and
that broke at 700 pixels, so an interval may now wrap between its ends.

**Two more of the kind.** A job that replaced another said when to expect the old job's release, and a retired job was refused only after "this cannot be undone". The page now opens on the new job's own first release, and the plan refuses what creating would.

**No button retires a job.** `tally console` passes on no such request, and a test holds it to that. The page names the command.
