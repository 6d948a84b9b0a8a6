# A slot's grace counts only time in service

**Problem.** During an outage of the aggregators, phones still get a view from the fronts, seal their upload and use up their day.
They retry every 15 minutes at the slowest. A group that came back closed every overdue slot two seconds later, so nearly all of those
phones were told `closed`. Phones also discarded an upload an hour after midnight, without trying again.

**Choice.** A slot closes once its group has been in service for an hour since the slot ended, or 24 hours after it ended. A phone
keeps its upload for those 24 hours, and always sends it once more before discarding it. Closing late never harms privacy.

Counting a late upload in a later slot was ruled out: clones could each count it in a different hour, and all be released.

Phones need nothing from the aggregators in order to seal. Keys and offers are logged a day ahead, fronts and relays make views from
the ledger, and tokens come from the issuer. So an outage of up to a day, across midnight too, stops only the receipts.

## What "in service" means

A front has reached the group, and the group had a quorum, within the last minute. Fronts already speak four times a second.
The leader watches this on its host's clock, and tells the state when it changes. The state adds up *witnessed* time.

| Option | Why not, or why |
|---|---|
| Restart the hour at each outage | One number, but a group that falters every 50 minutes would hold its releases for a day |
| Have the leader flag each `Follow` as in service or not | My first design. After a pause of everything, the first checkpoint that the ledger serves is the old one. The six hours arrive with the second, and pass for service |
| **Keep the state of service in the state machine, and resume only on a checkpoint that holds a new watermark** | It is the same proof of freshness as after a cold start, and survives a change of leader |

The minute was three seconds at first. Tests move the clock by hours and then let it stand, so a stall of three seconds at that moment, as on a
starved machine, would leave the slot open for a real hour. (We blamed one hanging test on this, wrongly: its job had not been offered.) The length is now the host's setting, which is safe since it cannot harm
privacy. Only deployments whose clocks run fast use three seconds.

At first any front that could commit counted. A second reader showed that this misses the relay: with the aggregators down for three hours and then the
relay for three more, 46% of the check-ins of those hours were told `closed`. A front that is behind a relay now vouches only while a relay is reading its
checkpoint. Committed uploads count as service too. They cannot be the only sign, since a quiet deployment would then hold its releases for a day.

An outage of the ledger alone at first counted as service, since uploads are saved throughout. Since [V6h](../bugs/v6h-no-grace-after-an-outage-of-the-ledger.md) only a short one does.
[V6d](../bugs/v6d-short-breaks-did-not-add-up.md) made short breaks add up.

## Measured

`workloads/six-hour-outage.toml` at half its rate, with a relay and tokens: of the 709 check-ins begun during the outage, the old code
saved 558 and told 151 `closed`. Now all are saved and counted.

My first version of that workload could not fail: the old code saved all 709 too. An hour there takes 4 s, so its two seconds of waiting
were half an hour, and phones retried every second. They now wait 3.4 s.

**Not covered.** A relay that runs but cannot be reached by phones is not noticed, nor is the outage of a standard Oblivious HTTP relay.
A phone that is offline until its slot has closed still loses that upload. And if a group loses its key for good, its
phones hold their dead upload for 24 hours, which can cost them the next day's check-in as well.
