# Fuzzing

**The problem.** No input from a phone, a host, a disk or the log may cause a panic. Most of it sits behind a hash, a
signature or a seal, where random bytes never arrive.

**The choice.** libFuzzer on stable Rust, in one program (`fuzz/`). cargo-fuzz wants a workspace and lock file of its own,
and rebuilds every library. `fuzz/instrument` passes the same coverage flags to our crates alone, so libraries are shared
with the tests, and `make test` can afford 5,000 inputs for each target. There is no sanitizer, and no coverage of
libraries beyond their generic code. No check is switched off in the code under test. Targets get past them in three ways:
an operator who signs whatever a script says, a checksum that is made good, and edits to really sealed files.

## The run

On a busy machine, so the times say little. "Deep" inputs got past the target's outer checks.

| Target | Besides panics, it looks for | Inputs | Deep | Edges |
|---|---|---|---|---|
| `messages` | a second spelling | 10 M | 2% | 2,941 |
| `jobs` | a checked job with a bad schedule or layout | 10 M | 3% | 2,062 |
| `catalog` | an overspent window | **7.0 M** + 5.7 M | 49% | 5,842 |
| `log-files` | text that is not written back as read | 10 M | 1% | 646 |
| `notes` | a note taken without a quorum | 10 M | 3% | 401 |
| `proofs` | a second proof that passes | 10 M | 6% | 201 |
| `witness` | a fork or a step back | 10 M | 36% | 660 |
| `witness-entries` | a cosigned entry replaced, or a claim that its file belies | 0.04 M, in a minute: each input syncs | 2% | 746 |
| `quotes`, `ra-tls` | a changed bit that passes | 10 M each | 4%, 12% | 635, 111 |
| `chip` | | 10 M | 0.4% | 1,200 |
| `phone-views` | an unlogged checkpoint or model | 10 M | 11% | 2,287 |
| `phone-offers` | an upload of the wrong size or key | **4.2 M** + 7.0 M | 38% | 8,954 |
| `phone-files` | | 10 M | 3% | 3,976 |
| `uploads` | a receipt for what no phone sealed | 10 M | 7% | 606 |
| `records` | counts beyond their bounds | 10 M | 73% | 201 |
| `partials` | a refusal or size that depends on honest counts | 10 M | 10% | 522 |
| `restore` | | 10 M | 2% | 4,041 |
| `wal`, `checkpoint-files` | damage that goes unnoticed | 10 M each | 39%, 87% | 246, 449 |
| `replica-records` | | 10 M | 7% | 1,274 |
| `state-machine` | a wrong total, two releases of one range, a restart that changes something | **3.9 M** + 7.5 M | 4% | 9,675 |

The three in bold calibrate noise and check real signatures. They managed 1,400 to 3,200 inputs a second, and ran out of
time. Their second figure is a later run, of `19c17c7`: ten minutes in 2, 4 and 10 processes, each with its own seed, from
a corpus grown for 100 s. It found nothing. So each has had over 10 million inputs, though not all on one version of the
code; "Deep" and "Edges" are the first run's.

Not fuzzed: the engineers' JSON, the ledger's own commands and checkpoint, a witness's report, and TOML files.

## Findings

Each is fixed, and has a test. Neither could be reached from the network.

1. **A phone panicked on a stored job filed under another's id** (`phone-files`, after 30,000 inputs). The file's checksum
   was trusted to vouch for the ids too. Entries are now hashed when they are loaded.
2. **A checkpoint could claim any number of ids**, and the aggregator made room for them before reading one (`restore`,
   after 264,000). The number is gone from the format. The first version of this target missed it in 8 million inputs:
   each part had a length in front, so no number could grow by a byte. Parts are now separated by a marker.

## Do the targets reach anything?

We planted eight bugs. Six were caught within 40,000 inputs: a chip that is not certified (`quotes` and `ra-tls`), a lost last frame,
a witness that ignores its peers, a phone that skips inclusion, an overflowing sum, a cap of zero. Two lasted a minute: a
closed slot that still counts, and a refused charge that is recorded. Each needed a step that no seed had. With a late
upload and a second release in the seeds, they fell after 15,000 and 110,000 inputs. The last 2 million or so inputs of
`catalog`, `phone-offers` and `state-machine` had those seeds. The lesson stands: scripts stray little from their seeds.

## Bounds

We searched the servers for channels, listeners, caches and bodies. Two lacked a useful bound, both at the front.

- Any stranger's request for a blob that was not cached became a call to the ledger. Now there are eight at a time.
- Cached views were bounded in number, though one can hold every job. They are now bounded in bytes too.

`slow_clients.rs` gives a real front room for 300 connections, stalls 4,000 at four stages, and has phones check in between.
It fails if the front turns newcomers away when full. Two weaknesses remain: a flood that fills the cap faster than a
handshake takes will shed honest phones too, and a replica's port for its peers queues at 512 connections, for two
seconds each, where the others shed. That port must not face strangers.
