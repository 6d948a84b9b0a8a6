# PH3: a drained group was removed a day before its verdicts ended

OP6 and RC3 are the same bug. Three independent tests of `0a02a54c` found it.

**How it showed.** An upload was lost on the way on a drained group's last day. Soon after 01:00 `tally group drain --wait` said "can be stopped now", and `tally group remove` succeeded. The phone retried that morning, in good
time, and got 503. It could not check in that day, and then gave its events up. Six phones counted 2 warnings of 7.

**Cause.** `Survey::phase` waited for open slots and releases. That was enough for 0.1, whose phones gave an upload up on seeing its close. Phones have since come to wait for a verdict, which only that group can give, until its key expires.

**Fix.** A group is `draining` until the last of its keys that was ever offered has expired, unless that key's build is retired. `list`, `drain`, `remove` and `upgrade` all read that phase.

**Test.** `removing::ph3_*`, in `ops/cli/tests/nodes`, on both cores. Without the fix both found the group finished at hour 52, where its key lasts until hour 72.

**Cost.** A drained group runs up to 23 hours longer, unless a long release keeps it anyway. Without tokens, tomorrow's key is usually replaced before any phone can use it, and the wait is then needless. The log has no times by which to tell, so we wait.
