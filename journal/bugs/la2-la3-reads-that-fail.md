# LA2, LA3: more reads that failed, and what was made of that

**Found by** an independent test of the work after `7b0cf15e`, and in looking for the mistake of [RR1](rr1-a-failed-read-was-taken-for-an-absent-batch.md) elsewhere.

## LA3: keepers gave up registers that their disks held whole
**How it showed.** Reads failed for some seconds on all keepers, while they ran. Each wrote its file anew without its long lists. With the issuer's disk empty, 20 of 20 accounts got a second token. At a start, one `EIO` set the whole file aside.

**Cause.** A keeper that cannot read something counts as empty, and copies the others. That is right for one, but each decided it alone.

**Fix.** It gives up what it cannot read only once a keeper in each quorum has shown that it can: by sending that very page, or at a start by answering at all. Until then it answers nothing, and reads again each second.
A timer would not do, since shared storage can be away for longer than any. Nor would any answer of a running peer, which may not yet have noticed that its own reads fail.

**Cost.** If the same page stays unreadable at three keepers, they wait for an operator. One keeper's bad sector takes one more round trip to mend.

**Tests.** `unreadable::` in `lib/register/tests/servers`.

## LA2: a file with a bad sector was never replaced
**How it showed.** Two of three copies of an hour's digests were unreadable, and all nodes were ready. The third was then wiped.

**Cause.** Such a file stays listed, rightly, so repair took it for held.

**Fix.** A store notes each file and batch whose last read failed. Its node copies those from its peers as if it lacked them, and is not ready until it has. The ledger's scrub fetches a blob that it cannot read. That costs nothing while reads work.

**Test.** `a_file_that_cannot_be_read_is_replaced_before_its_node_is_ready`. The ledger's scrub, which waits ten minutes, has none.
