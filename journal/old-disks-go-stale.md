# Old disks go stale

## The problem
The operator can keep every upload and every disk. If a side channel in the aggregator is found next year, he can start last year's disks and feed them last year's uploads.
Two things allowed that. A key's secret was kept for as long as any release needed its counts, which can be over a year. And a restored group opened uploads at once, and
only afterwards asked whether it might count them.

## The design
**A secret is erased by time alone**, 24 hours after its key's last slot, which is when phones stop resending. Releases need only the counts. Before, "has a secret" also meant
"is still of interest"; those are now two fields. The erasure asks for a snapshot, so that the secret leaves the disk too.

**Nothing is opened without a fresh time.** The group already logged a nonce at each cold start, and [waited to read it back](retired/rollback-detection.md) before it counted. We moved that wait in front of opening.
A checkpoint that holds the nonce is newer than the start, and applying it erases every expired secret before the first upload can be opened.

We had expected to need a nonce for each process as well. It is not needed: a process reads its state only once a running leader has admitted its new Raft id and it has caught up, and that leader's
generation has a nonce of its own. So restarting one replica still needs no ledger.

That argument rested on Raft's being inside the enclave. When [it moved out](an-enclave-without-io.md), each process did get a nonce of its own, and the secrets moved to a keyring.
A replica that restarts alone now has its fresh time from a running peer.

## What it cost
A group that cold-starts while the ledger is down used to answer `closed` for slots that it knew to be closed. A receipt needs the upload to be opened, so it now says "retry".
The attack test A10 expected the old answer under a stale ledger. It now demands that nothing is opened there, and that the answer under the true ledger is `closed`.

## How it is tested
An enclave cannot be asked whether it opened something, but a damaged upload tells: it is called invalid only if the enclave tried. The test in `crates/cli/tests/attacks/disks.rs` restores two-day-old disks.
Under the old ledger, which holds the nonces of two other starts, both the recorded upload and the damaged one get "retry". Under the present ledger both get "unknown key".
