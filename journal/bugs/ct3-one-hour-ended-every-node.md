# CT3: an hour that ended the enclave as it was closed ended every node, again and again

**Found by** an independent test of `7b0cf15e`.

**How it showed.** The enclave ran out of memory as a day's checkpoint was loaded or sealed. The nodes exited 51 times in 30 s, gave no receipts for 26 s, and could not give the hour up.

**Cause.** A node exited when its only enclave ended, unless one particular call was under way: the one that counts sections. It remembered nothing across the exit. That was the [second fix](gu1-two-gaps-in-giving-up.md) to this mechanism.

**Fix.** The mechanism is replaced.
- A node no longer exits for an enclave's end. It starts that enclave again, and kills the old process if it only hangs.
- An end is an error of its own type. Any count, draft, publication or partial that fails with it is a *suspect*, at whichever call. That includes a call to an enclave that had ended just before, as when the kernel kills it for the host's allocation.
- Suspects are tried again one at a time, ten seconds after the last end. One that fails so again is tried only every ten minutes, and if it is a count, its slot can be passed over and given up.

| Considered | Why not |
|---|---|
| Put each call of a count under the old guard | It misses drafts, partials for other nodes, and an end between two calls |
| The long pause at the first end | All work that shared the enclave would wait too, be called uncountable, and meet the culprit again ten minutes later |

**Cost.** A bad hour ends each node's enclave twice before its pause, and not once. An enclave that is killed by chance now delays that node's work by ten seconds, and not ten minutes.

**Tests.** In the simulator's rounds `fatal-slot` and `fatal-draft` every enclave ends at one checkpoint, or at one draft. Without the fix a node exited in all six seeds. `suspects::tests` has the pauses.
`a_host_whose_enclave_freezes_…` demanded the exit. It now demands that the frozen process is gone, and that its successor alone can give receipts.
