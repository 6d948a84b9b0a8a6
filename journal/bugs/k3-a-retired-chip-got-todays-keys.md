# K3, E2: a chip whose endorsements ended a year ago was given today's keys

Found by the independent review of `998b8ca`.

**How it showed.** A peer with year-old endorsements passed the handshake, was sent the whole keyring, and decrypted an upload of that day.

**Cause.** Aggregators ignored an endorsement's dates, because they have no clock that the host cannot hold back.

**Fix.** The handshake yields the peer's last endorsed day, and that is compared with the secret's own day.
- An upload key or a partial aggregate passes, either way, only if that day reaches the key's.
- A sealing key seals uploads of its own day and the next, and passes only if the chip is endorsed for both. Commands, snapshots and drafts of a later day are neither sealed nor accepted under it.
- A restored catalog is checked against its witnessed checkpoint, since a retired chip can forge a manifest under an old key.
- Each host fetches its chip's renewals from the ledger's new route `GET /v1/chips/{id}`, and hands them to its running enclave.

**Tests.** `a_key_passes_only_between_chips_that_are_endorsed_for_its_days`, `a_partial_passes_only_between_chips_that_are_endorsed_for_its_keys_day` and
`nothing_of_today_is_sealed_or_believed_under_a_key_that_a_retired_chip_may_know` in `aggregator`.

**Cost.** Every replica's chip must stay endorsed, by the deployment's first endorsers. Each host asks the ledger once a second. A restarted replica whose own file has only expired
endorsements gets no new key until it reaches the ledger. After a jump of two days or more, uploads wait for the new sealing key. A snapshot's manifest is 2 KiB longer.

## The attempt to break it

It broke in four ways, each now mended: [a host that swaps states](k3b-a-swapped-state-gave-a-partial.md), [a restart without the ledger](k3c-renewals-did-not-outlast-a-restart.md),
[a long renewal](k3d-a-renewal-too-long-to-show.md), and [the last endorsed day after an outage](k3e-no-sealing-key-on-the-last-day.md).

On real processes, saved uploads were released whole after a jump of 46 days, and after every endorsement had ended. These were tried by reading, and fail: a forged snapshot that names a key which is not logged,
a key that is logged first under an earlier day's terms, an upload key of many days from a retired chip, and a forged time, which can only erase keys.
