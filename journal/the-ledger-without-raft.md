# The ledger without Raft

**Problem.** The ledger agreed on each entry twice: by Raft among its three replicas, and then by Paxos at the witnesses, both phases for every new checkpoint. Only the second protected P4 from
restored disks ([G6](bugs/g6-a-restored-ledger-signed-twice.md)). The first brought cold starts, and with them a wait for the operator whenever a machine died in a power cut ([V8](bugs/v8-one-replica-does-not-return.md)).
The two logs could also disagree, and G6b to G6i were all about reconciling them. With the witnesses 80 ms away, an append took 406 to 411 ms.

**Decision.** The replicas are proposers, and the only agreement is [the register](register.md) at the keepers. One register has the entries. A second has the head: the cosigned checkpoint, the day's quotas and the confirmed date.

> A proposer's copy holds only entries that a quorum of keepers has voted for, or that a signed checkpoint proves. Only that copy is ever signed.

## What is replicated

| Option | Verdict |
|---|---|
| Commands, as under Raft | The keepers would hold every refused command and every checkpoint for ever, and every release would have to replay them alike |
| **Entries and the head** | Chosen. Only the holder runs commands, on a draft that nobody else sees, so it has the log's indexes in memory twice. Commands can change between releases |

Two registers are not one commit. An offer must not be logged for a slot that a published time has made due. A holder judges both on one draft, and commits under both ballots before it takes a command, so nothing that its predecessor left half done can come back.
A charge to a quota is committed before its entries, so a crash can charge twice, and never not at all. A new holder plans no offer until it has itself published, since keepers that forgot would show it an old time.

A read that must be fresh has the holder repeat its last vote. Keepers write nothing for that. An idle holder does it once a second, which also refills keepers that were wiped.

## The proposers' own disks

The first plan was a cache that nothing waits for. But with stock witnesses all the keepers are the operator's, and under Raft he could lose all four and keep the log. So the holder syncs its own copy before it signs. Commits do not wait for that.
If the keepers show less than a proposer has, it gives them the rest. If they show something else, what is signed wins. Both happen only after two keepers have forgotten.

## Who leads

Each proposer keeps one request for news open at each peer. That one call carries entries, the head, clocks and the election. Three separate mechanisms were planned, and were not needed, because anyone's copy may be taken.

- The plan had followers depose a holder that had published nothing for 15 s. With wrong clocks at the witnesses, that would search for a proposer that shares their error. So a leader itself says when it cannot reach a quorum or a group, as before, and it stays until another has really won.
- One proposer is enough, so one that is cut off from its peers alone becomes a rival. It waits 2 to 16 s after a defeat, and one with a majority 0.2 to 1.6 s.

## Blobs

A blob is stored once most proposers have synced it. "It is there" is said only then, because a group drops its own copy on that word. "It is absent" needs an answer from most, and from every peer that is not silent.
That can be wrong while one disk is empty and the other holder is down. Nothing takes it for a loss: the blob is only sent again.

## Importing release 0.1

| Option | Verdict |
|---|---|
| `tally migrate`, reading the old ledger over its routes | No route gives the quotas or lists the blobs, so the old ledger would have to stay in this release, beside the new one and on other ports |
| Each proposer imports its folder, and the first to start goes on | Its folder may be behind, while two old replicas still acknowledge blobs and settings |
| **The same, but the first commit waits for every proposer** | Chosen. No old replica then runs, and the furthest folder has all that was acknowledged. Nothing is logged for the length of a restart |

The old ledger is fenced by a promise of the highest ballot there is, which 0.1's witnesses already understand. A keeper also refuses it once it has any vote in the new register, since a vote comes back to an empty disk and that promise does not.
The keepers' old routes stay, because witnesses are other parties and upgrade when they will. 0.1 allowed only four witnesses, but one might be another program. Its seat is declared vacant, and counts as an empty keeper.

## What it costs

- **Appends are slower behind distant keepers**, where a gain was expected. At 80 ms and 20 appends a second the median is 644 to 663 ms, against 406 to 411, and a lone append takes 344 to 358 ms (two runs, on a busy machine). Receipts do not wait for appends.
  There are still three round trips: entries, cosigning and the head. The likely cause is that the holder makes one commit at a time, so entries, heads and fresh reads queue behind each other, and the next round waits for the head. Overlapping them has not been tried.
- While two keepers are down nothing is committed or confirmed. Before, a revocation then took effect, though it was not acknowledged and could be undone.
- A keeper has the log in memory, with no bound, where it had it on disk. It also no longer refuses to replace entries that its own witness has cosigned, if the log's key asks. The witness still refuses the fork.
- Blobs are no longer encrypted under a secret that lay on the same disk.
