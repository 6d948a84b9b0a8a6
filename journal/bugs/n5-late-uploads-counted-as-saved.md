# N5: uploads that came too late counted as saved in the alerts

Found by the independent review of `998b8ca`.

**How it showed.** Twenty uploads were told `closed`, and the count of saved ones that the alerts and `tally status` read rose by 20.

**Cause.** The front counted the verdicts `saved` and `closed` under one outcome. No alert looked at `refused`, `unknown_offer` or `invalid`.

**Fix.** `closed` has an outcome of its own. TallyUploadsLate pages when it passes 5%. TallyUploadsUnusable opens a ticket for the three that strangers can cause with junk.

**Test.** `fronts::an_upload_that_came_too_late_is_not_counted_as_saved` in `attacks`, and `deploy/alerts.test.yml`.

**Cost.** One more outcome and two more alerts.

## The attempt to break it
One late upload that is sent twenty times counts as twenty, so a stranger can make TallyUploadsLate page. A test shows that, and it is [N5b](n5b-a-stranger-could-page-for-late-uploads.md).
