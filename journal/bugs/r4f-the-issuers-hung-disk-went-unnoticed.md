# R4f: the issuer's hung disk went unnoticed, and `tally status` blamed the network for others

**How it showed.** In the run `pages` of `promises/`, the issuer's syncs stopped returning. For 300 s none of 1,422 requests for tokens was answered, yet `/readyz` passed, `tally status` said `serving`, and nothing paged.
When the disks of two aggregators hung, the page came, but the first line of `tally status` said that the replicas "are starting or cannot reach each other". Nothing was lost.

**Cause.** The fix of [R4](r4-a-disk-that-hangs.md) times the writes of replicas only, and the issuer is no replica. `tally status` showed a hung disk in its table, but did not count it among the causes.

**Fix.** The issuer is not ready while a write has lasted over 10 s, so TallyNoIssuer pages. `tally status` names every hung disk before its symptoms, as it does a full one.

**Test.** `an_issuer_whose_disk_hangs_is_not_ready_and_status_names_hung_disks_first`, in `commands`, failed without the fix and passes with it. The run `hung-disks-are-named` of `promises/` plays the same on each role.

**Cost.** None.

## The attempt to break it

`hung-disks-are-named` and `pages` both failed before the fix, and held with it, unchanged. The first hangs the disks of two aggregators, two ledger replicas, two witnesses and the issuer in turn.
In the second, with the rules' true durations, TallyNoIssuer paged 135 s after the issuer's disk hung, and the first line of `tally status` named that disk.
An issuer that gets no requests, or that starts on a disk that already hangs, was not tried. For witnesses, `tally status` names them and says that they do not answer, but not that their disks hang.
