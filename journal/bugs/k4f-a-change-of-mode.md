# K4f: a change of mode passed for a restore

**Found** by a reading of the journal of `0a02a54c`. On a file system that neither tells a time of creation nor reserves space, `chmod -R` on Tally's folder made the phone send empty uploads for 28 days.

**Cause.** There a stamp is known by its time of last change, which is all that no copy keeps. A new mode sets that time too.

**Fix.** That stamp is now a symbolic link, which has no mode. `chmod -R` passes over it, and `chmod` or `touch` on its name reaches the state file instead. Where no link can be made, the stamp is still a file.

**Tests.** `k4f_` in `sdk`, whose first case was an expected failure. The enumeration of kills and restores in `folder/restores.rs` now copies such a link, and can fail the call that makes it.

**Cost.** Two more calls for each write of the state, on such a file system only. A tool that follows links finds the state file twice.

## What is left (K4fb)
A link does have an owner and a label. Take one folder that was given a new owner, and one that was deleted, and put back from a backup by that owner after the phone had paid for more uploads. The system may give the copies their old inode numbers.
Names, bytes, numbers and times of modification are then the same in both, and every time of last change is recent in both. The first must be believed, and the second must not (P2). We keep to privacy. `known_issue_k4fb_` shows it.
