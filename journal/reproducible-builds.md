# Reproducible builds

**The problem.** A `build` entry is worth something only if an auditor can get its measurement from its commit. A plain
`cargo build --release` will not do: the binary holds the paths of the builder's cargo home, and cargo gives a shared
library every feature that any package in the same command asks for, so building `tally` beside it can change it.

**The choice.** `tools/build-release`, which `make release` runs, builds the aggregator in a command of its own, renames
the source folders for rustc and for aws-lc's C compiler, ignores the caller's flags, and strips symbols. `tally` is then
built in the same folder with the same flags, and shares the libraries whose features agree.

| Option | Why not |
|---|---|
| A profile or target folder of its own | `make demo` would compile every library twice |
| Cargo's `trim-paths` | Not in stable Rust |
| A container | Pins the C compiler too, but needs an engine and an image that we would have to vouch for |
| A workspace of its own for the measured crates | Two lock files that drift apart |

**What we saw.** `make reproduce` builds the working folder and two clean copies, at paths of different lengths and with
empty cargo homes. On its first run all three measurements were equal. It took 18 minutes of processor time, which is why
CI does not run it. The binary had 10.9 MB, 93 names of C files, all renamed, and no path of the machine.

**Limits.** The toolchain is not pinned: the auditor needs the same rustc, C compiler, C library and architecture.
`make reproduce` prints them, and a publisher should state them. We have compared folders and cargo homes, not two
machines. A cargo configuration file that changes the release profile changes the measurement.

## What is linked

`tools/measured` counts it, and `crates/aggregator/tests/measured.rs` refuses any crate of ours that is not measured, and
any library that is not on its list.

- `tracing-subscriber` printed one kind of line and brought three more libraries. Sixty lines of our own replaced all four.
- `parking_lot` (four libraries) stayed at first, and went later: see [T5](bugs/t5-the-simulator-did-not-repeat.md).
- `serde_json` (two of its own) stays: people read the host's configuration and `/status`.
- openraft brings the most, with a second version of `sha2`. That is the price of not writing our own Raft.
