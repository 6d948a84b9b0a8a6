# RR2, IS4, IS7: a standby signed what its own disk did not have

**Found by** an independent test of `7b0cf15e`.

**How it showed.** After a restore of the holder and the keepers, accounts got a second token from the standby that had signed their first, and had kept its disk. That was the last half second's tokens.
While the holder could not reach one keeper it was all of them, 40 of 40, since the standby then copied nothing.

**Causes.** A standby signed as soon as the holder's verdict came, and learnt of the line only at its next read of the keepers.
And a read ended at its first three answers. If one was from a keeper that lagged, they proved nothing to be committed.

**Fix.** A standby writes each line that the holder grants to its own journal before it signs. A read goes on taking answers, and a standby waits up to half a second for the one that proves what it has found.

We considered having only the holder sign. That puts all of the signatures' work on one machine, and changes what issuers say to each other in the middle of an upgrade.

**Cost.** A token at a standby waits for one more sync, which all that are waiting share. A standby that has never seen a snapshot, and is to import an earlier release's lines, signs nothing until it has.

**Tests.** `a_standby_has_a_line_on_its_own_disk_before_it_signs`, whose standby can reach no keeper, and `a_late_answer_proves_to_a_reader_…`.
