# The gate for migrating from release 0.1

**Problem.** `make upgrade-test` stopped at a new Raft group. The way on to nodes had been tried once, by hand, and nodes may not be the default until it is tested.

**Decision.** The gate has two runs, because each misses what the other sees.

| Run | It sees | It cannot see |
|---|---|---|
| 0.1's own fleet and judge play a week, while machines are upgraded from installed copies of their folders | Each upload by its serial number, and so an exact weekly release. Old and new programs side by side | Several groups, or a retired job |
| The stored fixture is migrated, under a clock that stands still | Three groups, a spent budget and a week that is half collected. It leaves the next release's fixtures | Load, or which uploads were counted |

Each of the operator's commands is killed half as late again each time, until it finishes. Each machine is killed three times in its first second on the new release.
Accounts ask for second tokens throughout. The issuer's disk goes to a copy of 0.1's issuer, which must never sign, so the new one has only what the others kept.

0.1's own attackers could not be used. Its judge demands that a token's second upload is refused, where nodes say `saved` and count one.

## One step for the settings

| Option | Verdict |
|---|---|
| Keepers learn the issuer's key from the issuer | A wiped keeper could then copy no register until the issuer had called, so the log would wait for the issuer |
| Derive the key from the issuer's four tokens, which 0.1 already has | They crossed the network in plain text, and the key can finish a register for ever |
| Files of their own, which 0.1 ignores | Going back would need no edit, but every later release would read two files |
| **`tally migrate` adds them to the operator's copies** | Chosen. Other parties restart their witnesses once, and not again for the aggregators' key |

## What it found

- `group add --core segments` gave nodes 0.1's build, which cannot run there, and then waited for ever. So did an upgrade back to it. Both are refused now, by a marker in the binary.
- The first `tally migrate` did nothing once it had finished, so an `issuer.toml` that came back from an old backup could not be mended. It now looks at each file.
- Three failures were the gate's own. Rotating the roles' tokens under load shut 0.1's judge out of the ledger, and it reported four broken promises. A check expected charges of a job that had ended before the run. And the week seemed to lack the nodes' hundred phones, which were new and so answered no running job.
