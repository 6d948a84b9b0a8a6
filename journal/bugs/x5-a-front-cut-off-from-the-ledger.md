# X5, H7: a front that was cut off from the ledger made phones destroy their warnings

Found by the independent review of `998b8ca`.

**How it showed.** A front lost the ledger while its groups kept it. Three hours later a phone checked in, directly or through the relay, and was told `closed`. It had deleted its warnings.

**Cause.** The front served its last view for up to 36 hours, stayed ready, and told the groups that they were in service. The relay took the unchanged checkpoint as a sign of life.

**Fix.** `ReminderAnswer` carries the replica's witnessed time. `front/src/freshness.rs` calls the front stale if any group is more than 12 minutes ahead of it.
A front that has lost the groups too hears nothing, so it is also stale if its checkpoint is 36 minutes old by its own clock and some group on offer cannot be asked.
A stale front refuses views and the relay's poll, fails `/readyz`, and does not vouch for service. It still passes on uploads. While the ledger itself is down, the groups are no further on than the front, and check-ins go on.

**Tests.** `a_front_that_is_cut_off_from_the_ledger_shows_no_phone_an_hour_that_has_closed` and `a_front_without_the_ledger_shows_its_old_hour_only_while_the_groups_confirm_it`, in `attacks`. The planted bug is `stale-front-serves-views`.

**Cost.** `ReminderAnswer` has one more field. If witnessed time has stood still for 36 minutes and one group on offer is down as well, the other groups' phones are refused too, and keep their warnings.
The same holds at a front whose clock is 36 minutes fast.

## The attempt to break it
By reading only: a front that is paused and resumed, one that restarts, a relay with one stale front of two, views through the gateway, and the relay's hold on an offer. None shows a closed hour for longer than that hold's minute.
A host that reports a false time can stop views. Hosts take that time from a witnessed log, so it needs the operator, who can stop the service anyway.
