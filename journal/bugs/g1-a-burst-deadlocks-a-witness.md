# G1: a stranger's short burst deadlocked a witness

Found by the independent review of `998b8ca`.

**How it showed.** About 100 KB of probes and replayed checkpoints left a witness answering only `/livez` until it was killed. Two such witnesses stopped the ledger.

**Cause.** `/readyz` and `/metrics` waited for the cosigner's lock on tokio's blocking pool, and the holder of that lock needed a thread of the same pool.

**Fix.** A witness publishes its status and last checkpoint beside the lock, so probes, reports and `/status` never take it. In every role, each health route uses at
most one blocking thread. These siblings were closed too:

- A stranger could hold 2 MiB on each of 32,768 connections, by sending or asking for pages of entries. Both routes now need the log's token, which is a signature by the
  log's key that names the witness. It is checked before any body is read.
- Any number of replayed checkpoints could queue ahead of the ledger's. Strangers now have a queue of 64, past which they get 503 `busy`, and the ledger waits behind at most one.
- A witness keeps 1,024 connections and a ledger replica 4,096, in place of 32,768.

**Tests.** In `witness`: `a_witness_cosigns_again_after_a_burst_of_probes_and_replays`, `while_the_disk_hangs_few_strangers_wait_and_reports_are_given` and
`pages_of_entries_are_only_for_the_log_and_its_token_for_this_witness`. The planted bug is `probes-wait-for-the-cosigner`.

**Cost.** One more signature check for each of the ledger's requests. A proxy before a witness must pass on the `Authorization` header.

## The attempt to break it

An independent review read every route of a witness again for a lock, a thread or memory that a stranger can hold, and found none. It then opened 15,000
connections to each of the four witnesses in 20 s, 1,500 at a time, with nothing, half a request, replayed checkpoints or unread probes on them. Six models were
published meanwhile, each in 0.1 s.
