# O7n: a ledger replica that had used up its 1,024 powers said nothing of it

**How it showed.** A replica's record of powers was filled to its bound, and its quorum was then raised. The ledger refused to record that, and `tally status` did not say so. By reading, an old file would then have lowered the quorum again, or brought an endorser back.

**Cause.** A front whose powers are refused closes its API and says why. A replica only tried again, with a line in its debug log.

**Fix.** `tally status` fails, and says that the replica's endorsers and quorum are not remembered. The replica goes on serving by its file and by what the log already holds.

**Test.** `mishaps::the_status_names_a_ledger_replica_whose_powers_can_no_longer_be_recorded`, in `commands`. It failed without the fix.

**Cost.** None. The bound itself stays, and its count starts again only if the directory is lost. Nobody but the replica and the operator has the key to use it up, and with a handful of endorsers that takes over a hundred changes of `revision`.

## The attempt to break it

Its test was run again, and passed. The rest was by reading, and found nothing. The status and the refusal use the same count, which includes the markers of [O7o](o7o-a-lost-directory-forgot-later-powers.md), so neither can come without the other.
