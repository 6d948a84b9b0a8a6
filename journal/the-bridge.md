# The bridge from Raft to nodes

**Problem.** Raft is to be deleted, and what users stored with it must not be lost. A Raft group's counts are sealed to its own enclave, which only Raft's log can drive.
`259f7c71` had commands that make nodes, but no test took a stored deployment to the end, and nothing told an operator that he had finished.

| Option | Verdict |
|---|---|
| A later release reads a Raft group's folder | That reader would be most of Raft, and the old enclave would still have to run |
| Give up the open releases | It loses saved uploads |
| Name `259f7c71` as the last stop | It cannot say when a deployment is ready, and removes a group six days too soon for phones |
| **One more release with both cores. The counts leave by being released** | Chosen. It costs an operator nine days with both cores on each machine |

## `tally migrate`
It is one list of what is left, which `--finish` demands to be empty. A first version, in `6e780f4e`, stopped at the first fault, and gave no dates.
Deleting 0.1's settings is the mark that it has finished, so no new file or field can disagree with the facts.

Keepers from 0.1 lack the key by which they know nodes. `tally upgrade` used to write it, fail, and ask for four restarts. The rotation of the tokens comes first, and restarts them three times, so it now brings the key.

## A week for verdicts
[A phone may ask for seven days](verdicts-without-a-key.md) whether its upload counted. A drained group could be removed after one, and a phone that came later lost that day's events.

| Option | Verdict |
|---|---|
| Copy the lists to the ledger at the removal | A new route on both cores, one of which is about to go, and a second place for fronts to ask |
| **Wait until the last list has expired** | Chosen. It replaces the old rule with a shorter one. With weekly jobs the wait was often that long already, and nodes are upgraded without any removal |

## The removal's race
A drained triple stands in for others that are down. `tally group remove` checked that it held nothing of theirs, and then declared its nodes lost. What arrived in between was lost with them. This was found by reading.

| Option | Verdict |
|---|---|
| Check again after the write | Too late, since the ledger seals a lost node's segments at once |
| A drained triple never stands in | Receipts would stop during a fault that they now outlast |
| **Close the triple, wait for each node's word, check, and then remove it** | Chosen. The mark is the group's place in `removed`, so the configuration's format is unchanged |

A store looks for the mark again after it has written a file. So any file that it confirmed is in a listing that follows its word.

## An upgrade that was called off
If one upgrade's triples were never started, the next waited for ever for them to run its build. On Raft the second upgrade simply drained them. It now drains and removes those that have given no key.

## The proof
`released::bridge` takes each release's Raft fixture through the four steps. Each command is killed when it first changes a file.
We chose that over kills at ever later moments, which cover more, since a test that must pass every time should meet the same case every time.

The old SDKs are stored, in 1.9 MB, since building three of them took over four minutes.

Each test took about 350 s on four cores of a busy machine. Half of that is the hour of grace on each of its ten days, which took 18 s at 240 times real speed. At 60 times, a test took 410 s.

Under load, `259f7c71`'s own fleet and judge saw all 9,660 uploads counted once, by a Raft group and then by nodes.
A first run of that failed its check for two builds, since we had started it from a debug aggregator that had the same bytes as the new one.
