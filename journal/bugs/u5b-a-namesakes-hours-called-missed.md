# U5b: a lying front got a namesake's rows into an export

**How it showed.** A front listed two jobs' releases of the same hour under one name, and said that the second job had missed that hour. The export had both.

**Cause.** An export allows two jobs of a name to share only hours that one of them missed, and it took `hours_missed` from the front.

**Fix.** It takes `hours_missed` from the log that it has verified. See [H1d](h1d-a-front-hid-the-marks.md).

**Test.** `answers::a_front_cannot_add_a_namesakes_rows_to_an_export_by_calling_their_hours_missed`, in `attacks`.

**Cost.** None beyond H1d's.

## The attempt to break it

A front can no longer say which hours were missed, but the check only counted them. Two namesakes that had truly missed the same hour were both exported. That is [U5e](u5e-namesakes-that-missed-the-same-hours.md), which was run and is fixed. This page's test was run again with that fix, and passed.

By reading, a release that is listed twice is exported once, and one that the log has not charged fails the export. A front can still list only the namesake's release, which is why only a job's id pins its question.
