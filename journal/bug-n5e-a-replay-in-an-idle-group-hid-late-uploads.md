# N5e: a replay in a group that takes no uploads silenced TallyUploadsLate

**How it showed.** In `promtool`, 9% of one group's uploads were late. A second group took none, and one of its replicas kept restarting and replaying its log. The alert did not fire.

**Cause.** The rule of [N5d](bug-n5d-a-replay-hid-late-uploads.md) leaves out replicas that count nothing. So the replaying one spoke for its group, and its old uploads outweighed the other group's late ones.

**Fix.** A replica whose count has been reset in the last five minutes can raise the alert, but cannot count against it.

**Test.** "nor does it if its group takes no uploads now", in `deploy/alerts.test.yml`, failed with the old rule.

**Cost.** If every replica of a group has just restarted, the alert goes by the other groups for five minutes. A replica that was down for longer shows no reset, so its first replay can still put the alert off by a few minutes.
