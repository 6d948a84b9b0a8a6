# N5d: a replica that replayed its log silenced TallyUploadsLate

**How it showed.** In `promtool`, with 9% of uploads late, one replica restarted and replayed half an hour of its log. The alert stopped firing for four minutes. A replica that kept restarting kept it from firing at all.

**Cause.** The rule of [N5c](bug-n5c-copies-could-hide-late-uploads.md) took a group's largest rate of late uploads, and its largest rate of timely ones, which could be another replica's. A replay counts old uploads again, all at once.

**Fix.** The rule compares each replica's two rates with each other, and judges a group by its worst replica that counts anything.

**Tests**, in `deploy/alerts.test.yml`. "a replica that keeps replaying its log does not hide the late uploads" fails with the old rule. Another case shows that a replica which has stopped raises no alert.

**Cost.** None.
