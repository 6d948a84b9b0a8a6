# ND1: a node on an empty disk was ready without what it had confirmed

An independent test of `0a02a54c` found it.

**How it showed.** Node 2 was down while 30 uploads were saved. Node 3 got an empty disk, and started with node 2 while node 1 restarted. All three were then ready, and `tally status` passed. Node 1 got an empty disk, and the hour was lost.

**Cause.** A node called itself refilled once it had copied from one mate, since the two of them are a majority. But its own disk may be empty or old, so two nodes that both lacked a batch vouched for each other. The next round of
repair was 30 s away. Tests' deployments make that 1.5 s, which hid it. Keys had the same rule. And files were checked for damage beside the first refill, so a damaged one could pass for a copy.

**Fix.** A starting node checks its files, and then copies the batches, files and keys of every mate that is not declared lost. Each mate is retried by itself, at first every 200 ms.

| Option | Verdict |
|---|---|
| Wait longer for the silent mate | A timeout would decide safety |
| Stop being ready when it returns, until it has been copied | The next disk can go before anyone notices |
| Prove from the log and the keepers' votes that nothing is lacking | It would allow `ready` beside a dead mate. But it is a second mechanism, and no machine may go then anyway |
| Copy from enough mates to meet every majority | In a five, two wiped nodes can count each other |
| **Copy from every mate** | Chosen |

One more case has the same effect. A store confirms a batch, is wiped, and is refilled before a second store has it. The writer then counts both. So a starting node first waits for the puts that its mates have in hand, of batches, first
batches, files and keys. Confirming twice would cost every receipt a round trip. Waiting for every node's puts would let one dead node anywhere hold up every restart, so a counter of another triple lists its files again instead, and a sealer has its copies confirmed twice.
A mate that runs `0a02a54c` cannot say, and is not waited for, or a rolling restart could never begin.

**Test.** `refilling::nd1_*`, with a real deployment's waits. Without the fix it failed with "it is ready, and lacks saved uploads". The wait for puts has only a unit test, and the keys' part has none of its own.

**Cost.** A node that restarts beside a dead mate is not ready until that returns, or is replaced or declared lost. It gives receipts meanwhile, and `tally status` tells the two apart. Readiness also waits for one reading of its files.

**Drawn schedules.** `one_by_one::*` wipes, restores or replaces eight machines in turn under load, each as soon as `tally status` passes. CI plays two seeds on each core. Once, 89 on nodes and 86 on Raft lost nothing, before the run was stopped.
