# An honest benchmark

**Problem.** The benchmark said that it counted every server, and did not. It hid about 85 µs of each check-in, and its search was biased low.

| Fault | Now | Otherwise |
|---|---|---|
| The issuer was a second deployment's, whose ledger and witnesses kept its register's copies on the phones' cores | One deployment. The load falls on the last days of a run with the mint's key, and fetches ask the real issuer for the next run | To count the second deployment would charge its fixed costs too. Real tokens would cost the generator more than all else |
| Phones uploaded at once | They keep the connection idle for 0.8 s | |
| Only processes' time counted | All the cores' busy time. The rest was 0 to 30 µs | |
| One bad trial lowered the rate for good | A rate must fail twice, and then hold in four long runs of five | |
| Releases were made only after the load | Each is read when it falls due | |
| A late upload's refusal failed the run | It counts as refused, and the releases must lack it | |
| Later found: a refusal in the grace hour passed too | It is judged by the clock that the servers follow | The generator's own reading of the ledger may lag, and would accuse honest servers |
| Later found: whole phones' outcomes were only printed | A wrong one fails the run, and a rate holds only if 99% are saved | |

The issuer calls itself unready throughout, since one run's key is not its own. It signs for the other all the same.

## The baseline

**The baseline is `df1ea0bf`**, on the Raft core. It was compared in turn with the servers after [the changes for overload](overload-that-ends.md) and one change for speed, on an EPYC virtual machine of 32 cores.
Four were the servers' and eight the phones', while the other twenty ran overloads on the same disk. No ids were loaded. The long headline has not been run.

| Core, rate and seconds | Baseline's p99, ms | Its µs | Its relay's | Later p99 | µs | The relay's |
|---|---|---|---|---|---|---|
| Raft, 4,000, 8 | 82, 87, 99 | 689, 726, 774 | 302, 314, 319 | 82, 80, 88 | 673, 706, 748 | 288, 286, 313 |
| Raft, 5,000, 20 | 139, 125, 132 | 658, 680, 655 | 310, 315, 295 | 118, 105, 94 | 634, 612, 627 | 298, 274, 293 |
| Raft, 6,000, 8 | 191, 172, 5,014 | 629, 634, 683 | 303, 306, 335 | 101, 152, 226 | 583, 646, 649 | 268, 314, 308 |
| Segments, 5,600, 20 | 259, 252, 199 | 615, 585, 613 | 305, 300, 314 | 178, 336, 104 | 569, 622, 558 | 291, 316, 288 |
| Segments, 6,000, 8 | 108, 147, 169 | 598, 604, 648 | 297, 299, 323 | 96, 118, 83 | 544, 613, 557 | 266, 308, 270 |

The change for speed hashes the handshake's transcript with RustCrypto's SHA-256. The relay was cheaper in 12 of these 15 pairs, by a median of 14 µs.
But runs differ by more than that, and a prototype saved only 8 µs with buffered random numbers as well, so no gain in capacity is claimed.

## The distance to the limit

This was before [the new loop](a-lean-edge.md).

The hardware's limit is about 100 µs, and a check-in costs six times that. The relay's part of the limit is 59: 35 in the kernel, 13 for public keys in vector lanes, 10 for hashes and AES, and 1 for parsing. It costs about 290.
I expected about 250 with the pause. There is no profile of this build to explain the rest. A likely cause is that thousands of idle connections, of about 33 KB each, leave every cache cold, and keep every thread above `CROWDED_TASKS`, so that handshakes are spread thinly.

None of these is built. Each was timed alone in a prototype, whose phones did not pause, against 165 µs for `serving`:

| Step | µs saved |
|---|---|
| A loop on epoll with unbuffered rustls, at 6 KB a connection | 20 |
| Pooled P-256 nonces | 17 |
| ML-KEM in vector lanes | 13 |
| io_uring, or another allocator | About 5 each, and no clear gain in a cluster |

**The generator misses its aim of 250 µs.** It takes 550 to 670, although it no longer checks certificates, and naps for 500 µs in place of 200. Neither was timed alone.
One key share for all its phones would be cheaper, but the relay finds its batched exchanges by their shares, so that would change what is measured.
