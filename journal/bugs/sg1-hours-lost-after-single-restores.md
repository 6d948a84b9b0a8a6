# SG1: nodes reported hours lost after single restores

**How it showed.** `fleets::one_triple_loses_nothing` plays seed 5 on one triple. It passed three times, and failed at `d4794985` in a whole run of CI: 24 of 123 releases were `lost`, although the fleet had
never counted more than one disk as behind. No release was short. The disks of nodes 1, 3 and 1 were restored at 4.6, 10.5 and 18.9 s. Node 2 was down from 5.6 to 10.9 s, and every server was killed at 16 s.
At `0a02a54c` the test was out of CI. Seed 5 then passed 11 runs of 11.

**Two causes.** An independent test of `0a02a54c` showed two ways to such a loss. The first is [ND1](nd1-an-empty-disk-vouched-for-itself.md), which was our first guess. We had noted that no node's log spoke of a loss, which would rule it out,
but that search was for the word "lost", and nodes write "no node has". That run cannot be repeated, so both are mended. The second:

1. Two nodes store the empty first batch of a segment that names only them. Its `Open` waits for the ledger.
2. One is restored. Repair passed over segments that the log lacked, so it was ready without that batch.
3. The other is restored after a power cut. The keepers have restarted with no vote, so the sealer lists the stores, finds nothing, and seals the segment as lost.
4. That loses every slot from its first to the present, in every shard, though every upload is whole.

**Fix.** A starting node copies those first batches too, and an opening counts as a put in hand. A node that starts from an old log also seals the segments that it opened since, as soon as its next one opens. They stayed open until the floor
rose, and a lost segment costs every hour up to its seal.

Taking an empty listing for an empty segment would be simpler, and would turn a true loss into a short release.

**Test.** `refilling::sg1_*` plays the late `Open` by hand, with a real deployment's waits. Without the fix its release was `lost`. `refilling::a_restored_node_seals_` gave up on its seal.

**Cost.** A starting store may take a first batch of a segment that will not name it. Sealers list only named stores, and named stores copy only from each other once they know the `Open`.

## SG2
In the same run, the test that stops a node at each step of a release gave up waiting for one of its cuts, as it later did in 3 runs of 32 (FL4). Each of those releases had finished. The fault was in the test's tap, which saw a step as done only
when the ledger's answer came back through it. A node goes on as soon as the log shows its entry, and drops the call. The tap now finishes a call whose caller has gone, and repeats the awaited one until the ledger confirms it.
Both tests are back in CI, with their assertions unchanged.
