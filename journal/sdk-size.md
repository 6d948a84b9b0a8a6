# Keeping the library under 3 MB

**The problem.** The manual said 2.5 MB. When we went to write a test for the limit, the library had 3,565,400 bytes, and ML-KEM, endorsements and SEV-SNP were still to come.
Nothing had been checking, and the list of public suffixes had arrived since.

`nm --size-sort -SC target/phone/libtally_sdk.so`, summed by crate, showed where the bytes were. Sizes are of the stripped library for x86-64 Linux.

| Step | Bytes |
|---|---|
| As it was | 3,565,400 |
| `psl2` for `psl`, which compiles the list into 665 KB of code; and the queue and the daily work added | 3,082,704 |
| `opt-level = "z"` for `"s"` | 2,997,376 |
| ML-KEM and endorsements added | 3,098,048 |
| AWS-LC as portable C, without its assembly | 2,594,848 |
| SEV-SNP's checks added | 2,631,936 |
| Much later, with cursors and the draw of a cohort | 2,773,224 |
| `idna` with ICU's tables, the recovery secret and shared rows added | 2,981,384 |
| The history's date without `strftime`, measured with other changes to the tree | 2,828,488 |
| Format 3, with the new timetable and vault | 3,002,432 |
| Identical functions folded by the linker | 2,967,744 |
| Inquiries, and every late action | 3,009,088 |
| AWS-LC without tables for unwinding | 2,932,832 |
| [RustCrypto and dalek](portable-cryptography.md) in place of AWS-LC | 2,600,744 |

We had expected more of `"z"` than 85 KB. The large items were tables: AWS-LC's assembly for Curve25519 comes in two variants, each with two tables of 48 KB.

**What it cost.**
- The list in `psl2` was older than the one in `psl`. We gave both a host under each of the 10,178 ASCII rules of the newer list. They differed for 252, and `psl2` kept the shorter
  domain each time, so it gave away no more. Update it before each release of an app.
- Portable SHA-256 is slower. Rewriting the state file took 4.8 to 6.0 ms of processor time, where the old library took 2.6 to 2.9; that also includes the file's growth by half. It must fit in a fixed 100 ms, so a phone may be
  about 16 times slower than this machine. Under the heaviest offer, 100 of 100 warned phones still finished counting in time.
- A report of a crash inside AWS-LC may lack the frames that called it. No panic passes through that code, since it calls no Rust.

**Against Glean's 2.17 MB** we found nothing cheap. At 2,677,656 bytes, our own crates had about 650 KB of symbols, `core` and `alloc` 440, tables for unwinding 380, the suffix list 110, TOML 100, and the standard library's printing of backtraces about 90.
Unwinding is what makes a panic an exception, and the backtraces go only with a standard library of our own. Steps, mean counters and rollouts then took it to 2,769,112. `259f7c71` had 2,973,712.

**On each platform,** stripped, the library has 2.4 MB for Android on arm64, 1.8 MB on 32-bit ARM or as WebAssembly, and 2.8 MB for x86-64 Linux. With 28 jobs, a day's run took 1.5 s of processor time, in each of three runs from Python on a server. In turn with those, the SDK of `259f7c71` took 2.2 s.
