# K3d: a long renewal could not be shown to peers, and nothing said so

**How it showed.** With a thousand builds and chips endorsed, a chip's renewal was left out of what it shows its peers. Its group would have got no key after day 45, while the ledger called the chip endorsed.

**Cause.** An endorsement must fit in a handshake, which allows each 28 KiB. Trial endorsers listed up to 1,024 subjects in one, which is 33 KiB. And the days left were counted from all that was logged.

**Fix.** Trial endorsers list at most 512 in one. The days left count only what the chip can show, so an endorser's list that is too long raises the usual alert 21 days ahead.

**Tests.** `a_chip_can_show_its_renewals_however_much_was_endorsed` and `a_chip_counts_as_endorsed_only_for_as_long_as_it_can_show_that_to_its_peers` in `ledger`.

**Cost.** None.

## The attempt to break it

A second review attacked it by reading, and ran nothing. A list of 512 subjects fits with a quorum of up to three. With a larger quorum it would not, and the days left would then raise the alert. It found no other fault.
