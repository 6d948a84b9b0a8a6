# JN18: a weekly phone that ran before 03:00 dropped one day in seven

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** Seven phones ran at 01:00 each week. A job by `event_date` that read actions never got the seventh day.

**Cause.** That day waited for actions, and was eight days old at the next upload.

**Fix.** An upload that comes a week after the last takes that day, but for its warnings of the last three hours, which such jobs then lose. An eighth day would have changed logged jobs.

**Test.** `jn18_` in `phone`. The cluster's test of coverage had expected the loss, and expects none.

**Cost, and what is left.** A daily phone that runs at 01:00, and then not for exactly a week, still drops that day for such jobs.
