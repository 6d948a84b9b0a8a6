# FL14: tests wanted the status to pass in a lost hour

Found by a run of CI at `ef7d9b49`, which it failed.

**How it showed.** `revoking::an_operator_who_has_only_revoked_tokens_` waited two minutes for `tally status` to pass after a restore. The status said that the present hour was lost.
A copy of the test that watched the status for 20 s, on two cores of a busy machine, saw that in 4 runs of 18.

**Cause.** The restore always loses the present hour of the old key. The empty group then makes a new key for the day. If it holds that key when it weighs the evidence of the rollback,
`doubt_generations_up_to` gives up the new key's begun hours as well, and the status rightly fails until the hour ends. That takes six minutes under the test's clock.
In all four failed runs the new key was logged before the group's last watermark, and was closed up to 13:00. In the three passing runs that were read, it stayed open, and in two of them it came after that watermark.
The order inside the group was inferred from the code and those entries, and not traced. Either outcome keeps the promise, which gives up the hours that have begun when the group is back.

**Fix.** The first change let that one test go on if the hour was lost. Three tests in `restoring.rs` had the same race, so all four now use `Stage::recover`.
It moves the clock past one lost hour, if the status names one, and then demands what the test demanded before. A second lost hour fails the test.

**Cost.** None.
