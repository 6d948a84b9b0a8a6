# Counting afterwards, from an agenda

## The problem
A Raft group counts each upload on three replicas before its receipt, and its leader carries closes and drafts in replicated state. Nodes have no leader and no shared state: they have
sealed segments, and the ledger. Something has to count each slot once, make each release, refill disks and empty them, while any node may be dead, slow, or a restored copy.
Every mistake here comes after the receipts have left. [The manual](../services/node/README.md) says what was built.

## One agenda, and no handover
All decisions are one function of the witnessed log and the configuration. It lists the tasks, and the checkpoints that are needed. A node starts the tasks that are new, and cancels those that are gone.
There is no claim, lease or progress file, so a restart has nothing to recover.

The first plan was that the next node in rank begins "if the ledger shows no result in time". No one time suits a count of 2 ms and a sort of minutes. So the wait is short, and the next node then asks
whether anyone is at work. A node whose last try failed does not say that it is, or one that was cut off from the ledger would hold up the others.

## What may be deleted
A checkpoint is stored before its close is logged, and a draft before its charge. These options were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| Delete what the log does not name, after a delay | A timeout would decide safety: a paused counter can log its close at any time |
| Have the winner's rivals clean up | They may be dead, and a restored disk brings everything back |
| A header in each blob that says what it is for | A node would read every blob at each start, and could not find a draft at a peer |
| **A label in each file's name** | A listing says what is spent, and where a draft is |

A related trap: each sealing gives other bytes. A count that began again whenever a store or the ledger was down would write a new checkpoint each second, none of which could be deleted.
So a task repeats only the put or the append, with the same bytes.

Keeping only each day's latest checkpoint would be simpler than keeping the one that each release's last close names, and as exact. But the enclave can check the second against the log by itself.
It costs one more checkpoint for as long as a release is due.

## Losses
`lost` overrides every close, and stores delete what is counted. So a slow counter that finds a batch missing must not log that. The ledger could work out again whether the thing is needed, but it would then
need the whole agenda. It checks instead that no close or charge has been logged since the entries by which the node decided. The same fence makes a count's closes all or nothing, and keeps racing nodes' results out of the log.

## What went wrong
- **A short partial.** The rule was that a partial comes from the checkpoint that the key's last frozen close in the range names. A node whose log is behind the coordinator's has an earlier last close,
  and would have given the counts so far. Reading the code found it. The host and the enclave now each demand every close of the range.
- **A stale configuration.** A node that has not heard of a new shard would find all its own shards counted, and delete the batches. A group that it does not know is now taken for a shard.
- **A loss reached an hour too far.** With `--lose-majority`, seed 202 wiped every store just after every keeper had restarted. The lost seal took the whole next slot, and with it uploads that were saved after the nodes
  were back. It now reaches ten minutes ahead, as a Raft group's loss does. Nodes also wait 2 s before the first report of a loss, by when those seals are usually in. Seeds 202 to 221 then passed.
  The two changes were not tried apart. The judge takes a group to be back at its first report, so a seal that is much slower than that could still fail it.
- **A refill that hung.** In the simulator's seeds 731 and 771, a store lost power during a copy, and was back at once. The call waited out a minute on the dead connection, and a watchdog that asked whether the store answered saw nothing wrong.
  The watchdog is gone. The timeout now begins at 2 s, and doubles.
- **`closed` for a lost list.** That was the plan, but phones are promised `closed` only for a slot that is logged as lost. A restore of most stores lost the digests of a slot that no release needed any more. Such a retry now gets no verdict, which can cost its phone a day.
- **Reading everything hourly.** That was the first plan for finding damage. With 100 GB of a long job's cells, I reckoned 39 µs for each check-in, so it is daily.

## What it costs
**The roofline.** An upload is stored as 124 bytes, which are hashed twice and decrypted once, and may be read again for the next slot. With the id table, the counting and the sort of its digest, I reckon about 1 µs. That is paid once, where Raft's replicas each count.

These are single runs of the `dev` profile, with the servers on 4 cores of a 32-core virtual EPYC whose other work held the load between 60 and 130. They are upper bounds, and nothing was tuned.
Both were `tally bench --core segments --ids 3000000 --rate 300 --tokens off --relay off --mode pooled --server-cores 4`, which checks the releases against what was sent.

| With | What | Measured |
|---|---|---|
| `--seconds 4 --hour-s 5` | One slot of 3,001,195 uploads and 20 jobs, from the first read to the stored root | 8.1 s, or 2.7 µs each. No second node finished a count of it |
| | A slot with no uploads | 0 to 2 ms, and no file |
| `--seconds 30 --large-release` | A sorted release of 3,000,000 uploads, from its last close | 5.6 s, and 246 MB more memory |
| | Small releases that fell due with it, and during its sort | 0.28 and 0.32 s |

## What is left
- Each shard's counter reads and hashes every batch of its slot, other shards' sections included. That grows with the number of shards. Stores would have to serve single sections.
- A count rebuilds the day's id table each hour. Keeping it in memory would save that, but the path that restores it would then be the rare one. [It is kept now](counting-beside-receipts.md).
- A Raft group erases a job's exact counts at its release. A day's last checkpoint keeps, sealed, whatever was unreleased at midnight, until the longest release of that day is out.
- A section that matches its hash and still cannot be counted stops its shard's closes until a person acts. To log it lost would give up uploads that a mended host could count.
  So only `tally group give-up` does that, and only for the slot whose count is due. To skip just the section would release short numbers.
