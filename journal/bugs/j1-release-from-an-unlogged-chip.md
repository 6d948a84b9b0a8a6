# J1: a replacement that the ledger could not dial made releases that nobody may read

Found by the independent review of `998b8ca`.

**How it showed.** A machine was replaced, and the ledger's leader could not reach it. It came to lead, and its releases answered 410 `unattested`.
When it was replaced again they stayed so for good, with their budgets spent.

**Cause.** Peers admit a chip on the endorsements that it shows them, but readers go by the log, which has a chip only once the ledger has asked it.
The leader had its chip quote a release without looking at the log.

**Fix.** Before it drafts, a leader applies the readers' own function, `endorsing::require_endorsed_for`, to its build and its chip. It uses its copy of the log,
and the ledger's present list of endorsers, from the new route `GET /v1/endorsers`. The list in `trust.toml` would not do, since endorsers can be replaced.
If its chip still fails after five seconds, it hands over. The same check covers a chip whose endorsements have lapsed.

**Test.** `a_leader_whose_chip_is_not_logged_leaves_its_releases_to_another` in `accidents`. The planted bug is `unlogged-chip-drafts`.

**Cost.** One more request to the ledger for each release. A release that no replica may quote waits, and keeps its counts on the disk meanwhile.

## The attempt to break it

By reading: a reader needs no `chip` entry, since the quote carries the certificate. Each step of replacing an endorser keeps the ledger's demand at least as strict as a reader's. A refusal only delays a release. Nothing was found.
