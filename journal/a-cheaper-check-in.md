# A cheaper check-in

**Problem.** At [10,000 a second](ten-thousand-a-second.md), four cores are 89% busy. We reckoned that 300 µs a check-in, in place of 355, would meet the p99. We profiled every server, and took the largest gaps that needed no new secret-handling code in the enclave.

**Three changes saved about 15 µs. We kept the first two, which save about 11, or 3%. The aim of 300 is missed.** The runs below are of all three.

| Change | Alone | Of a check-in |
|---|---|---|
| [The issuer's powers in doubles](rsa-in-doubles.md) | A signature takes 343 µs in place of 455 | 7 µs |
| [X25519 public keys in lanes](public-keys-in-lanes.md) | One takes 4.3 µs in place of 8.2 | 4 µs |
| [Reusing the block that was freed last](warm-blocks.md), which we took out | 12 µs of the relay on a busy Xeon | About 4 µs on Zen 3, by subtraction |

## Before and after

These are three runs of each in turn, of `tally bench --mode direct --rate 10000 --seconds 16 --hour-s 10`, with no ids loaded, on a virtual Zen 3 that ran nothing else. Every release was right.

| | p99, ms | µs each | Relay | Issuer | Nodes |
|---|---|---|---|---|---|
| `fbd5a4f7` | 89, 118, 262 | 332, 369, 401 | 173, 192, 205 | 49, 53, 58 | 75, 84, 93 |
| `3aa40267` | 88, 113, 115 | 330, 365, 369 | 172, 190, 189 | 41, 48, 49 | 79, 87, 87 |
| The same, with huge pages | 117, 101, 113 | 335, 343, 347 | 173, 178, 181 | 44, 44, 45 | 82, 82, 83 |

**The totals overlap, so they do not show the gain by themselves.** The machine slowed by a fifth during these runs, though its host reported no stolen time. The nodes' work hardly changed, so we use it as a yardstick.
The relay took 2.29, 2.29 and 2.21 times as much before, and 2.16, 2.20 and 2.17 after: 8 µs less. The issuer took 0.65, 0.63 and 0.62 times, and then 0.52, 0.56 and 0.57: 7 µs less. With huge pages the relay took 2.13, 2.18 and 2.18 times.

## The distance from the roofline

This is one profile of `3aa40267` in those runs, in µs for each check-in. It includes the issuer's own connections. "Alone" is the same work's quickest time on an idle core, and for the enclaves a sum of such times.

| | Profile | Alone |
|---|---|---|
| The kernel, for phones' connections | 77 | 44 |
| The kernel, for all else | 27 | |
| The enclaves | 58 | About 37 |
| RSA signatures | 29 | 21 |
| X25519 in handshakes | 25 | 19 |
| P-256 | 20 | 18 |
| ML-KEM in handshakes | About 12 | 8 |
| SHA-256 and AES in handshakes and records | About 20 | 6 |
| The rest of serving: rustls, copies, allocation, HTTP and the limits | About 65 | 1 |
| The rest of the hosts, the front, the ledger and the witnesses | 34 | |
| **All** | **367** | **154** |

The public-key cryptography is now within about a half of its time alone. Beyond the cryptography the profile is flat: no function of ours takes 3 µs.

## Not built

| Idea | Would save | Why not |
|---|---|---|
| ML-KEM's decapsulation in lanes | 5 to 7 µs | About 600 more measured lines, which would hold the upload key. RustCrypto's already uses AVX2 and keeps the matrix |
| The tokens' check in doubles | 3 | 250 more measured lines |
| Inverting P-256's nonce by a quicker method than Fermat's | 4 | AWS-LC does not offer it, so we would write ECDSA ourselves |
| Sharing that inversion among a turn's handshakes | 7 | rustls signs one at a time, so the nonces would be made ahead, which [we have ruled out](ml-kem-in-lanes.md#not-built) |
| HMAC padded by hand, for the key schedule | 3 | Hashing code of our own, for 1% |
| A commit of the issuer every 200 ms, in place of 50 | 2 or 3 | It would lengthen a fetch, which already misses its bar across regions |
| Fat link-time optimisation, with one codegen unit | Not measured | The last step of `tally` takes [567 s of processor time](quick-builds.md), which would then all be on one core |
| Quicker counting | Under 1 for each upload | A profile with ids loaded gave the scan 0.7 µs, and the table of ids 0.3 |
