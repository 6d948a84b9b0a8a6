# Cryptography that builds for phones

**The problem.** The SDK built for none of Android, iOS and WebAssembly. `aws-lc-sys` stopped each build for want of a C cross-compiler and that system's headers.
A phone makes about a dozen calls to it, from eight crates. Four of those are measured into the enclave.

| Option | What it costs | |
|---|---|---|
| Keep AWS-LC, and demand the NDK and Xcode | Neither is in any package registry, so nothing could be built or tested. It does not support `wasm32-unknown-unknown` | Not built |
| RustCrypto everywhere | The servers would lose AWS-LC's assembly, and the enclave would hold both libraries, since rustls needs the first | Not built |
| A crate of our own calls, with two backends | One more measured crate, and an edit to each of the enclave's calls | Not built |
| A Cargo feature | Features are merged across a workspace, so one `cargo build` would give servers the phone's code | Not built |
| **A stand-in with the same names, chosen by `--cfg portable_crypto`** | It follows another library's shapes, and a new call in shared code breaks the SDK's build until it is added | Chosen |

No source file under `enclave/` changed, and the servers' dependencies and features are as they were. The JAR and the wheel are built in the same way as the phones' libraries.
So every test of the SDK against a cluster has the stand-in on one side and AWS-LC on the other, and the stopwatch test runs on it unchanged.

**Agreement.** One file of calls is compiled against both libraries. It is given Wycheproof's cases for Ed25519, P-384, RSA-PSS, X25519 and AES-GCM, a key and a signature of each kind
with every byte changed in turn, and 2,916 pairs of Ed25519 points that have low order or are not reduced. PBKDF2 is compared on each side of every block's length. A first trial of 102 lines had checked in, but lacked three refusals:

- dalek takes an Ed25519 key that is not in its canonical encoding. Wycheproof has no such case, and the pairs of points do.
- RustCrypto takes the "compact" encoding of a P-384 point.
- It takes an RSA key of under 2,048 bits.

Differences that remain, from reading the two: AWS-LC also takes keys that are wrapped for X.509, and P-384 points in the "hybrid" encoding. The protocol has neither, and a phone would refuse them.

**Size.** The library for x86-64 Linux went from about 2,985,000 bytes, 15 KB under the limit of its test, to 2,600,744.
