# SEV-SNP evidence, and endorsed chips

**The problem.** Quotes had a format of our own: two Ed25519 signatures in 224 bytes. Nothing showed that the verifier could check a real chip, or that a phone
could afford to. It also accepted every chip that the vendor had made, although whoever holds a machine can break its chip.

## One verifier

The emulated vendor now issues AMD's X.509 certificates, and its chips sign AMD's reports. The verifier has no case for emulation: only the pinned key differs.
It needs no X.509 library, since it reads a certificate only after checking the signature, and wants only a key and six extensions.

A report's measurement has 48 bytes and ours have 32. We take the first 32. A truncated SHA-384 resists collisions as well as SHA-256 does, and nothing else had to change.

The floor of patch levels is in the build. Our one genuine report without other faults is below it, so the tests show it both refused by that floor and accepted under an older one.

## Keeping the emulator quick and repeatable

AMD's keys are RSA-4096, and `tally init` would need two. We considered a fixed, published pair, but every other secret of a deployment is its own, and a test says so.
Instead the vendor's key has 2,048 bits and follows from its seed. The root key is made only if someone asks for the whole chain. Genuine certificates test the larger size.

AWS-LC salts every RSA and ECDSA signature afresh. Then the protocol's vectors, the fuzzer's seeds and a simulated run would differ each time. So the emulator, which is not
measured, signs with RustCrypto's `rsa` under a derived salt and with `p384` by RFC 6979. It also means that one library signs and another verifies.

These are medians of 41 from `cargo run -p chip --example evidence`, in two runs on a busy EPYC:

| Making a vendor | A chip | A quote | Checking a certificate | A whole quote |
|---|---|---|---|---|
| 49 and 51 ms | 1.5 and 2.0 ms | 1.1 and 1.5 ms | 17 and 24 µs | 170 and 239 µs |

`tally init` went from a median of 0.14 s to 0.21 s, over seven alternated runs. Each end of an attested handshake checks one quote and two endorsements, which is too little to
show in a failover. In `workloads/leader-kills.toml` at 1,000 check-ins a second, on that busy machine, receipts stopped for 105 ms after one of ten kills and for under 100 ms after the others.

Simulated phones used to share remembered Ed25519 checks. They now share the whole checked key, so a fleet verifies each key's report once.

## A phone's bytes

A returning phone has 7 KB, and took about 6,200 bytes with post-quantum uploads and endorsements. These were compared by counting bytes; only the last was built.

| Option | Bytes added to every check-in | Why not |
|---|---|---|
| The report and the certificate in the key entry | About 2,300 with AMD's | Over the limit |
| The report without its zeros, and the certificate | About 1,400 | Over the limit |
| No certificate: endorsers check it, and the key entry has the chip's public key | About 200 | Phones would no longer check the vendor's chain or the certified patch level |
| The offer names every chip, as it does builds | About 140, and 96 for each group | Grows with the groups, and a new phone fetches them all |
| **The key names its chip. A phone fetches that once, and keeps the last 32** | **141** | The first meeting with a chip costs a round trip |

In `tally bench`, a returning phone's check-in is now 6,080 bytes and about 300 of HTTP's headers, in two round trips and 0.8 to 1.0 ms of CPU (three runs). It was 3,536 bytes before post-quantum
uploads and endorsements. That is with one group and 20 jobs, and leaves out TLS. With several groups the key takes a third round trip. The day on which a phone first meets a chip costs
one more round trip, and about 1,100 bytes more with an emulated certificate or 1,600 with AMD's. **That day is over the limit.**

The first measurement was 7,136 bytes, and we blamed the certificate. In fact views were sending two endorsements that the phone held already, whenever some recent day had had no offer.

## Whose word aggregators take

A phone sees only the chip that quoted its key, but every replica holds that key. So replicas must check each other's chips, and the host must not choose the rule.

- **Reading endorsements from the ledger** fails at the start: a new replica has no ledger until it has joined, and a group must be able to restart while the ledger is down.
  So each replica shows its endorsements in the handshake.
- **The endorsers** are in the trust digest. We wanted them replaceable, as a phone's are. That needs the rule to be named in each key and mixed into the sealing key, and we left it.
- **Dates** are not checked between aggregators. We first meant to compare them with the replica's witnessed time. But the operator can restart a replica, which then meets its peers
  before it has any time. Or he can hold a new group's ledger in the past, let an expired chip join and learn next month's key, and then bring the ledger up to date. Such a check would
  have stopped accidents and no attack, and a lapsed renewal would have kept a group from restarting. A build instead names the oldest endorsement that it accepts, as it does its floor.
  So a chip that was once endorsed is shut out only by an upgrade, and the threat model says so.

The ledger asks every replica for its certificate and endorsements, and logs them. That is why `tally machine replace` still works with no server running: trial
endorsers sign as the chip is made, and the ledger renews whatever they have signed.

At first the ledger merged each new chip into one statement at once. The sizes of those entries then depended on the order in which chips appeared, and the tests that compare two runs' ledgers
failed. It now merges only at the weekly renewal.

**A wrong guess.** An upgrade used to make new chips, which nobody had minded. With real endorsers it would have needed three more endorsements and a restart for every group.
Real machines keep their chips, so emulated ones now do too.
