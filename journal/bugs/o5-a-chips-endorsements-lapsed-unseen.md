# O5: a running chip's endorsements lapsed unseen

Found by the independent review of `998b8ca`.

**How it showed.** `tally status` was clean, and then one replica's release was refused as unattested, and its key left phones with no offer for a day.

**Cause.** Only the chip that had quoted the newest offer's key was watched, but any replica may quote.

**Fix.** Each aggregator asks the ledger how long its own chip is endorsed for, and reports it in its status and as `tally_chip_endorsed_for_seconds`. Below 21 days `tally status` fails and
an alert fires. If it lapses anyway, it [drafts no release](j1-release-from-an-unlogged-chip.md), and [another replica quotes the key](g10-a-key-from-an-unendorsed-chip.md).

**Test.** `status_names_every_running_chip_whose_endorsements_are_running_out` in `commands`.

**Cost.** One more alert.

## The attempt to break it

The days that a chip had left were counted from endorsements that it might be unable to show: see [K3d](k3d-a-renewal-too-long-to-show.md).
