# A second binary for simulators, attackers and judges

**The problem.** `tally` runs every server, and it also linked the simulated fleet, the load generator, the judge and the demo's cheating
operator. Nothing called them on a server, but an auditor had to prove that, and the trial of a job was about to add a Parquet reader and a
compression library written in C.

**The options** were weighed by argument. Only the last was built.

| Option | Verdict |
|---|---|
| A cargo feature | Two programs with one name. The one that is tested would not be the one that is shipped |
| A second binary in the `cli` package | The smallest change, and `cargo test -p cli` would build both. But a package has one list of dependencies, so only the linker would keep them apart, and the lab's features of shared libraries would be compiled into `tally` |
| A package of its own, `lab` | Chosen. `cargo tree` shows the line, and a test reads it |

`tally` hands over by `exec`, with the arguments unchanged, so signals, exit codes and process ids behave as before. The two programs share the one-line
descriptions of those commands, and only `tally-lab` knows their options.

**What it costs.** `cargo test -p cli` does not rebuild `tally-lab`, just as it never rebuilt the aggregator. Shell completion knows the lab's commands, and not their options.
