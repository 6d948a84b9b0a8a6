# N5e: a replay in a group that takes no uploads silenced TallyUploadsLate

**How it showed.** In `promtool`, 9% of one group's uploads were late. A second group took none, and one of its replicas kept restarting and replaying its log. The alert did not fire.

**Cause.** The rule of [N5d](n5d-a-replay-hid-late-uploads.md) leaves out replicas that count nothing. So the replaying one spoke for its group, and its old uploads outweighed the other group's late ones.

**Fix.** A replica whose count has been reset in the last five minutes can raise the alert, but cannot count against it.

**Test.** "nor does it if its group takes no uploads now", in `deploy/alerts.test.yml`, failed with the old rule.

**Cost.** If every replica of a group has just restarted, the alert goes by the other groups for five minutes. A replica that was down for longer shows no reset, so its first replay can still put the alert off by a few minutes.

## The attempt to break it

`promtool` was given seventeen more histories, at the 15 s between scrapes that `tally` configures, and the alert was read at each of 38 minutes.

With 9% of one group's uploads late, it fired within six minutes and stayed on in every crash loop of an idle group's replica whose period was three minutes or less, and when every replica of the late group itself kept restarting.
With 1% of all uploads late, it kept quiet through a rolling restart and through one replica's crash loop.

The rule's limits showed too, and were left as they are:

- If the idle group's replica stays down for five minutes or more between replays, the alert comes and goes. It first fired within six minutes.
- A replay that lasts over five minutes, or a follower of an idle group that catches up without a restart, silences the alert from then until three or four minutes after it ends. With replays of fifteen minutes without end, it first fired after eighteen.
- When all of a large, healthy group restarted at once, the small group's 9% raised the alert for two minutes, as the cost above says.

No history silenced it for good.
