# OP1, DL4: probes failed unseen, and every release was a day late

Found by an independent test of `0a02a54c` (OP1), and by reading it (DL4).

**How it showed.** After `tally machine replace relay-1 --address`, uploads were saved and `tally status` passed, but releases came 24 to 25 hours after their end. The status then spoke of an outage.

**Cause.** The transport dialled the new address, and checked the certificate against the old host. A probe's failure reached only the log. The prober also differed from a phone in two ways that had the same effect:
it took a comment or a byte order mark in `probes.txt` for part of an address, and trusted none of the system's authorities.

**Fix.** A link looks the move up once, and uses the result for both the dial and the name. The prober and the commands read lists of addresses as phones do, and the prober trusts whom they trust.
After six failures in a row, which is one more than an hour allows, the status gives the last one's reason, ahead of any overdue release.

**Tests.** `probes_follow_a_relay_to_its_new_address` and `probes_that_fail_are_blamed_…`, in `commands::true_status`. No test has a relay that only a system's authority vouches for.

**Cost.** After an outage of over six minutes, the status fails until the next probe, which is up to a minute later.
