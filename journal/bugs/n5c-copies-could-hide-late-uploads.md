# N5c: a stranger could silence TallyUploadsLate

**How it showed.** With 6% of uploads late, the alert did not fire in `promtool` once the fronts' count of receipts was fifty times the number of uploads. Each copy of a saved upload gets a receipt, so anyone who has one can bring that about.

**Cause.** [N5b](n5b-a-stranger-could-page-for-late-uploads.md) took the late uploads from the groups, but still compared them with the fronts' count of receipts.

**Fix.** Each replica reports `tally_counted_uploads_total`, from the number of new uploads that the enclave already tells its host. The alert compares the two counts of the groups.

**Tests.** "copies of saved uploads do not hide the late ones" in `deploy/alerts.test.yml` fails with the old rule. `fronts::a_stranger_cannot_raise_the_count_of_timely_uploads_at_will` in `attacks` gets twenty receipts for one upload, and finds it counted once.
The two earlier tests of the alert gained the new series, and expect what they did.

**Cost.** One more metric.

## The attempt to break it
`promtool` was given seven more histories: every upload late, one of two groups all late, no uploads, a replica that goes down, and three restarts with a replay of the log. One replay silenced the alert, which is [N5d](n5d-a-replay-hid-late-uploads.md).
By reading, the new count rises only for an upload whose id and token are both new, so sealing one token again does not raise it.
