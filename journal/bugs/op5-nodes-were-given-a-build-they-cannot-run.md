# OP5: `tally group add --core segments` accepted release 0.1's build

An independent test of `0a02a54c` found it.

**How it showed.** A deployment from 0.1 still ran that release's enclave. The command logged a triple and hung, and its three nodes exited at each start. `tally up` of the whole deployment then failed too.

**Cause.** Any core was paired with the serving build. Only a node found out, by asking its enclave, that the build was too old.

**Fix.** `group add` and `upgrade` look in the binary before they change anything, for a refusal that every enclave since 0.1 has. A new marker would have shut out `0a02a54c`'s build, and running the file would trust it on the operator's machine.

**Test.** `builds::op5_*`, in `ops/cli/tests/nodes`. Every test that adds or upgrades nodes fails if those words leave the enclave. **Cost.** None.

A triple that was already made so is removed by `tally machine lost` for its three machines, and then `drain` and `remove`.
