# O10: while an endorser was being replaced, an upgrade drained the old groups too soon

Found by the independent review of `998b8ca`.

**How it showed.** The ledger demanded three endorsements, and the upgrade ended after two. Two days later there was no offer.

**Cause.** The command judged readiness by `public/endorsers.toml`, whose quorum stays at two.

**Fix.** Each replica of the ledger gives its endorsers and quorum in its status. A group is ready only if its keys satisfy all of those, and the
public file too. A command that waits asks again every ten seconds, and once more before it drains.

**Test.** `mishaps::an_upgrade_waits_for_as_many_endorsers_as_the_ledger_demands`, in `commands`.

**Cost.** The ledger's status has a new member. A frozen replica delays `tally group` by a second each time that it is asked.

## The attempt to break it
By reading: readiness is judged again under the lock, just before the drain. Nothing was found.
