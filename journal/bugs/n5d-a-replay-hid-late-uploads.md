# N5d: a replica that replayed its log silenced TallyUploadsLate

**How it showed.** In `promtool`, with 9% of uploads late, one replica restarted and replayed half an hour of its log. The alert stopped firing for four minutes. A replica that kept restarting kept it from firing at all.

**Cause.** The rule of [N5c](n5c-copies-could-hide-late-uploads.md) took a group's largest rate of late uploads, and its largest rate of timely ones, which could be another replica's. A replay counts old uploads again, all at once.

**Fix.** The rule compares each replica's two rates with each other, and judges a group by its worst replica that counts anything.

**Tests**, in `deploy/alerts.test.yml`. "a replica that keeps replaying its log does not hide the late uploads" fails with the old rule. Another case shows that a replica which has stopped raises no alert.

**Cost.** None.

## The attempt to break it
`promtool` was given seven more histories, with replays in one or two replicas, in a busy group and an idle one, a restart from a snapshot, and a slow replica. The replay in an idle group still silenced the alert, which is [N5e](n5e-a-replay-in-an-idle-group-hid-late-uploads.md).
A replica that counts far more slowly than its peers speaks for its group. The alert can then fire when over 5% of another group's uploads are late, though fewer than 5% of all are. That was left as it is.
