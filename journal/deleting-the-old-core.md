# Deleting the old core, which is unfinished

With [two cores](two-cores-side-by-side.md), each change is made twice, and the enclave has 12,313 lines against a limit of 11,700. The plan was to make nodes the default, call that commit the bridge from 0.1, and then delete Raft.
The switch's conditions were not met, so the deletion is one commit on the branch `one-core`, on top of `4abeac4c`. It takes out 30,739 lines and adds 1,312. The enclave then has 11,737, which is still 37 too many.

**No test has been run on it.** Clippy passed over the enclave, the libraries and the services, with their tests, before its last rebase. The commands, the lab, the simulator and the fuzz targets have never been compiled there.

## How a release with no importers would know that it may start
| Option | Why or why not |
|---|---|
| A file with the format's number in each folder | Every hand-made folder would need it, and it says nothing of whether the imports have ended |
| Take rotated role tokens as the sign | A rotation does not wait for the issuer's import, a front's settings or the last Raft group |
| Ignore 0.1's settings | An operator who takes a grant out of `front.toml` would believe that he had revoked it |
| **A command checks the running deployment, and then deletes 0.1's settings** | Chosen. A file that still has them is the sign |

That is `tally migrate --finish`, which this release has. The refusal is on the branch, in `deployment::bridge`.

## What we guessed wrong
We expected only deletions. But the enclave's `hostile_host`, half of the taint check and three fuzz targets drive it through the old groups' requests, so they had to be ported.
Nine planted bugs are caught by `hostile_host`, and so not on a node's requests. The ledger's importer also holds a rule that must stay: a first start waits for every proposer.
Requests, questions and sealing purposes are encoded by their places, so each one that goes leaves a placeholder.

## What the branch lacks
- Tests on nodes of three things that only the old host's tests guard: ids that differ in one bit, ids in a checkpoint's chunks, and a release with more uploads than it has room for.
- About 80 planted bugs no longer apply. Most are of Raft's mechanisms, and about ten must be remade.
- The bridge's commit, in `BRIDGE_COMMIT`, and `fixtures/0.1-migrated.tar.xz`. `migrate_fixture.py` makes that in six minutes, at 3.2 MB, but must be given an aggregator that was built without its machine's paths.
- The last step of `make upgrade-test`, from the bridge on.
- `promises/`, `outside/`, `tools/bars` and the manual still name Raft, and links can still fall back to plain text for 0.1.
