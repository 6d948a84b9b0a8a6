# O8: `tally status` passed while a group refused all its uploads

Found by the independent review of `998b8ca`.

**How it showed.** One group was cut off from the ledger, and a job was published. It refused 13 of 30 uploads, and `tally status` exited with 0.

**Cause.** A group that lagged was looked for only once a release was overdue, and no alert paged for it.

**Fix.** `tally status` fails whenever a group's leader is ten minutes behind the ledger. TallyGroupBehind pages when a group has lacked an entry of the log for three minutes.

**Test.** `slots::status_fails_while_a_group_is_cut_off_from_the_ledger_although_no_release_is_overdue` in `accidents`, and `deploy/alerts.test.yml`.

**Cost.** One more alert. `tally status` sees one moment, so it can be up to twelve minutes later than the page.

## The attempt to break it
By reading only. The check needs no overdue release, and the alert goes by entries and not by time. Nothing was found.
