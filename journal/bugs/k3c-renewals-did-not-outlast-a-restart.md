# K3c: after 45 days, a restart needed the ledger

**How it showed.** A deployment was 46 days old, and its aggregators could not reach the ledger. They were restarted one at a time, and each said that it was ready. Then no upload got a receipt.

**Cause.** Since [K3's fix](k3-a-retired-chip-got-todays-keys.md), peers vouch for a key only to a chip that is endorsed for its day. Renewals were kept only in memory, so a restarted replica showed
those in its configuration, which had ended.

**Fix.** A host writes each renewal to `endorsements` in its data folder, and shows it to its enclave at the next start, before it speaks to any peer.

**Test.** `replicas_restart_without_the_ledger_after_their_first_endorsements_have_ended` in `accidents`.

**Cost.** One small file, written once a week.

## The attempt to break it

A second review attacked it by reading, and ran nothing. A damaged file, an old one, or another chip's is passed over for the configured endorsements. A write that fails is only logged, and is not tried again until the next renewal or restart. It found no other fault.
