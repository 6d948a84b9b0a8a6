# JN18: a weekly phone that ran before 03:00 dropped one day in seven

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** Seven phones ran at 01:00 each week. A job by `event_date` that read actions never got the seventh day.

**Cause.** That day waited for actions, and was eight days old at the next upload.

**Fix.** An upload that comes a week after the last takes that day, but for its warnings of the last three hours, which such jobs then lose. An eighth day would have changed logged jobs.

**Test.** `jn18_` in `phone`. The cluster's test of coverage had expected the loss, and expects none.

**Cost, and what is left.** A daily phone that runs at 01:00, and then not for exactly a week, still drops that day for such jobs.

## An attempt at the rest
In commit `2b082bb4`, `TRY=hurry` has every upload take yesterday at once, but for its warnings of the last three hours. 24 phones, one for each hour of the check-in, had 24 warnings in a day.

| | Warnings for each phone-day, in the first instalment | Counted, if the next upload is a day later | If it is a week later |
|---|---|---|---|
| As it is | 24.0 | 576 of 576 | 504 |
| `hurry` | 23.75 | 576 | 570 |

It lowers every first rate by 1%, and leaves a second instalment so small that it would nearly always be withheld. The present loss is an eighth of one day for each absence of a week, and leaves rates right. So `hurry` loses less only if over 8% of uploads are followed by a week away, and we kept the present rule. Neither counts everything, since a logged job has seven days.
