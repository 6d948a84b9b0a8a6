# Attestation: the chip, quotes and attested TLS

**The problem.** A phone, or a peer, must learn what code will read its data, from a machine that the operator owns. We have
no enclave hardware, so we emulate it. The emulation is worth something only if a program has no say in its own measurement.

## The chip is a process, and the enclave is its child
- A program that hashes its own file can lie, and a launcher that hashes a path and then executes it can be raced. So the chip
  copies the binary into a memfd, seals it, hashes the sealed copy and executes that.
- The socket is the child's standard input. Any other descriptor needs `unsafe` to adopt, inside the measured binary.
  Requests carry no identity, so there is nothing to forge. The environment is empty, and scripts are refused, since their
  interpreter would go unmeasured.
- The child must die with the chip. Having it exit when its socket closes needs no `unsafe`, but a paused child never
  notices. We ask the kernel instead (`PR_SET_PDEATHSIG`), at the cost of one `unsafe` block outside the measured code.
- Calls to the chip have no timeout once it has introduced itself. One that gave up would leave an answer in the socket for
  the next caller, and a paused chip is a paused processor anyway.

## A quote is 224 bytes, and does not carry its data
This format has since been [replaced by AMD's](sev-snp-evidence.md), which keeps the second property.
The checker supplies the data and the trust digest as arguments, so neither comparison can be forgotten. Certificates,
quotes, sealing keys and TLS bindings each have their own label. A test flips each of a quote's 1,792 bits.

## Attested TLS without X.509
Auditors read every crate in the measured binary. We built one small program (attested client and server over `transport`;
release profile, stripped) with and without the X.509 calls that it would need:

| What the handshake carries | Crates | Binary |
|---|---|---|
| A self-signed certificate with the quote in an extension (`rcgen`, `x509-parser`) | 92 | 4,835,208 bytes |
| **The key and its quote: 256 bytes of postcard** | **67** | **4,572,696 bytes** |

The 5% of size hardly matters. The 25 crates do: among them are an ASN.1 parser and big integers, which would have met a
stranger's bytes before any check. RFC 7250 raw public keys have no room for a quote, so it would have come after the
handshake, leaving a moment when a connection is open but unchecked.

rustls passes certificate bytes to a custom verifier unread, and the handshake is otherwise ordinary TLS 1.3. The price is
that `openssl s_client` cannot parse ours; it could never have finished a mutual handshake anyway. There is no expiry, since
the host owns the clock. Freshness comes from the handshake's signature, by a key that dies with the process.

## Do the tests bite?
We removed eleven defences in turn: the vendor check, the trust check, the data under the signature, the build check, the
handshake signature, the key in the binding, the ban on resumption, the measurement in the sealing key, the empty environment,
the death signal and the write seal. Ten removals failed a test. **The write seal's did not.** Its test had the running program
try to overwrite itself, which fails with or without the seal. The seal matters between hashing and executing, so the test
now attacks there, and fails without it.

## What this does not give
- Root can read a chip's secret and an enclave's memory. The loader and C library are not measured.
- A link proves the peer's build and trust configuration, not its machine or group. Messages must name those.
- `Peers::AnyBuild` admits builds that the operator wrote. The caller must check the measurement.
