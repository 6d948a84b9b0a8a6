# K13: one enclave that ran on with an old time made old disks open expired uploads

Found by the independent review of `998b8ca`.

**How it showed.** An enclave with no key was left running, and was shown no newer ledger. Three days later, old disks took its time for a fresh one, and opened with an expired key.

**Cause.** Freshness belonged to the process, and passed from peer to peer.

**Fix.** It belongs to each key. A key that comes from a disk, directly or through a peer, is stale, and has a nonce that was drawn after it came. It becomes usable only by a witnessed
checkpoint that holds that nonce, or from a peer that is using that very key. So an ordinary restart still needs no ledger. A clone that is kept running with the key itself cannot be stopped, having no clock.

**Test.** `an_old_disks_key_is_not_made_usable_by_an_enclave_that_was_left_running_without_it` in `aggregator`.

**Cost.** The keyring's message between enclaves lists the stale keys. A replica that no peer can help logs a nonce of its own.

## The attempt to break it

By reading: a stale key's nonce is drawn after the key arrives, a peer vouches only for a key with the same terms, and a restored snapshot brings no nonce that the witnesses did not cosign. Nothing was found there.
On real processes, an ordinary restart did need the ledger once the deployment was 45 days old: see [K3c](k3c-renewals-did-not-outlast-a-restart.md).
