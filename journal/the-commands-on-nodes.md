# The commands, the demo and the fleet on nodes

## The problem
With nodes as the default, 41 of 369 tests of the commands failed, and 6 of 47 of the fleet. The quick way out was to give each `--core raft`. But Raft is to be deleted, and each such test would go with it, unreplaced.

So a test stays on Raft only if its subject is something that nodes lack. Where the subject is common and the steps differ, it runs on both.

| Stays on Raft | What nodes have instead |
|---|---|
| An upgrade's successors (`mishaps::raft`, `fleet::raft`). Most now have nodes for successors, as in a real migration | The same mishaps during a switch of builds |
| A drain that closes a dead group's coming slots | Any node closes a shard's slots |
| A rebuilt binary is kept from sealed data | A node with a damaged copy of its build fetches it |
| A replica of another build pages | A node runs its triple's build, whichever is installed |
| The mark of a lost machine in `moves.txt` | The loss is logged, and an old folder cannot undo it |
| A witness that cannot write watermarks | A keeper that cannot write its votes |
| Two wiped voters always lose hours | They lose hours or count everything, since one store may hold every batch |
| A rolling restart needs no cold start | It marks no hour as unverified |

One assertion changed its meaning. A token that is spent again is told `saved` on nodes ([D26](bugs/d26-two-uploads-with-one-token.md)), so two tests demand that answer, and the judge that only one upload counts.

## What the ports found
| Fault | Cause |
|---|---|
| The page of health showed **every** node as down, always | The front could read only a status with a Raft replica in it. It had looked like a fault of new deployments, since only that test opens the page |
| That page listed all nodes under each group | It used a shard's route, and any node takes any shard |
| The demo ended at its cheat | He started a Raft host from a node's files. He now has the tampered enclave draw a key, with no host at all |
| `tally audit entry --json` gave segments another shape than every other entry | It was not keyed by its kind |
| An upgrade to nodes waited for ever, if an earlier one's triple had never been started | It waited for a majority of every triple |
| Two panels of the dashboard were empty, and `tally bench --across-checkpoint` could not work | They read Raft's metrics and files |

## Tests that passed and showed nothing
Failures were the easy part. A search for each test's core found these, which the switch had quietly emptied or left on Raft.

- The check that every panel has data ran only if the core was Raft, and the fault `AnotherBuild` was filtered out on nodes. Both run again.
- The table of routes was held against a Raft deployment for every role but the node. Now only Raft's host is.
- A front on a disk that hangs, and the known issue RS6, named Raft for no reason.
