# K8, V7, X13: the issuer forgot whom it had served

Found by the independent review of `998b8ca`.

**How it showed.** After the issuer's disk was emptied, or after one failed sync and a reboot, an account got a second token, and its uploads counted twice. Both judges excused it.

**Cause.** The register was one file on one machine, and a missing or short file could not be told from a whole one.

**Fix.** Each of the ledger's replicas keeps a copy, outside Raft (`issuer/src/copies.rs`). A signature leaves only once its line is on the issuer's disk and on most of theirs. An issuer that starts takes what it lacks from most of them
before it answers, and it refills a replica that has lost its copy. Each run of the process appends to files of its own, so of two copies the longer is always the better (`host/src/registers.rs`).
A file is cut off where it is damaged or unreadable, and the rest is fetched. So a line that was only in the page cache is safe too, and a block that gives `EIO` causes no crash loop.
If an unanswered request is lost and turns up later beside another of the same account, neither is signed again. The judges' excuses are gone.

**Tests.** `issuing::an_issuer_whose_disk_is_empty_old_or_damaged_gives_no_account_a_second_token` in `commands`, and the tests of `host::registers` and `issuer::register`. The planted bug is `issuer-does-not-catch-up`.

**Cost.** The issuer signs nothing while most of the ledger's replicas are down; phones hold tokens for at least two days, but a new installation cannot upload until the ledger is back. Its request gets 503 after 5 s. ([K8d](k8d-no-tokens-while-the-ledger-was-down.md) has since ended that.) Each signature waits for a second sync, which was not measured.
Each ledger replica needs 1.3 GB more disk for 40 million accounts. The register's files have new names, and the ledger has three new routes. Accounts are still forgotten if the issuer's disk and most of the ledger's are lost together.

## The attempt to break it
It broke: the loss of the issuer's disk and only one of the ledger's gave a second token. See [K8b](k8b-an-empty-copy-made-a-majority.md). Torn files, repeated and late pages, and the dropping of old runs were examined by reading, and nothing was found.

The copies also hid three planted bugs from `issuing::a_power_cut_`, which cut the issuer's power alone. It now cuts the ledger's too, and hangs the ledger's syncs, and it failed with each of the three switched on.
The simulator's round `issuer-power-cuts` [now does the same](z2-what-the-simulator-missed.md), and catches all three. Both judges are stricter than they were.
