# Simulating nodes

This was first done on the line of work that ends at `6e780f4e`. [The last section](#brought-onto-the-main-line) says what it found once it was brought over.

## The problem
Nodes could become the default only after 10,000 simulated schedules. The simulator could already run them, and 120 seeds had passed. That showed little, since real processes had meanwhile
lost hours ([SG1](bugs/sg1-hours-lost-after-single-restores.md)). A seed was also thought to cost 28 s, which made 78 core-hours.

## Why it missed SG1
We first guessed that its processors and disks were too fast, since SG1 had shown only on a busy machine. That was wrong. A round took one minority of disks, then started every server and waited until **all** were
ready. SG1 needs the next disk to go while the last victim says that it is ready and another node has not yet been heard. No seed could do that, at any speed.

Its other aims were off too. Six of its seven cues were lines that only Raft logs. No round took more than one keeper's disk, or ran keepers apart from witnesses.

So a *storm* now believes each server's own word, and takes a disk whenever most of its peers say that they are ready. Cues come from the kernel, which sees files being named and removed. Sniffing requests would have been more exact, but links are encrypted, and
log lines that exist only for a test would have had to be kept in step.

With SG1 put back (`refill-needs-one-mate`), the seventh seed of `restores-in-turn` fails.

## What it found
| Fault | Found by | Fix |
|---|---|---|
| In a five, two wiped nodes each counted the other among the three mates that it had to copy. Both were ready while the only good store was down | 1 of about 600 seeds | A starting store needs every mate. The alternative, to count only mates that are themselves ready, needs a new message and a case for when none is. Five proposers had the same rule, and were changed alike, with no test |
| A store confirmed a batch, was wiped, and was refilled before a second store had that batch. The writer counted both, so it was on one disk | 1 of about 3,000 | A starting store first waits for the puts that its mates have in hand. Confirming twice would cost every receipt a round trip, and stamps like the keepers' would change every answer. |
| The same for a sealer's copies, for keys, and for files from another triple | Reading | Waiting for every node's puts would make one dead node anywhere hold up every restore. These are off the path of receipts, so sealers and other triples' counters confirm twice. Spreading a key is a put in hand, and a refill takes unlogged keys. Only the sealer has a test that failed first. One for keys passed without the fix, since a wiped node takes a whole keyring anyway, and we dropped it |
| A wiped node stopped an enclave that nothing needed just as a peer gave it a key, took that for a crash, and exited | Seed 1387 of 10,000 at `b3eabffe` | An enclave that was stopped on purpose is no failure |
| A proposer was not ready for 30 s, since a peer lost power and came back during one call | Seed 1633 | It asks again after 2 s. TCP keep-alives would mend every such call, but the simulator's kernel lacks them |
| After most of a five was replaced, a survivor went on opening a segment on the old stores until the hour ended. Its waiting batch kept the new ones from being ready | Seed 3479, whose cause we inferred from the code | A change of stores begins the opening again |
| After every keeper had forgotten, the log went on without an entry that one witness had cosigned. Proposers that were restored with that entry refused the witnessed log for ever | 3 of about 3,000 | They drop it if a quorum of witnesses refuses their log, and accepts the keepers' |
| An hour with no uploads repeated the day's last mark, though that checkpoint was gone. So hours that began after a triple had recovered were reported lost | 2 of the first 300 | The count first sees that the checkpoint is whole |
| A keeper that runs alone was ready before it had caught up | Reading, while writing the storm | It says what it waits for. A witness's status still does not speak for its keeper, which cannot catch up while its peers run 0.1 |
| `RUST_BACKTRACE` changed a run, so a seed did not replay in another shell | Profiling | The simulator turns errors' backtraces off |

The judge was wrong once. A token's first use came after a loss of disks, in a slot that was then rightly logged as lost, and its second use counted. That is one count, and it is now accepted.
One round was wrong too. It demanded a release while a site was dead, just after most of a triple had been replaced. A loss is logged only on every node's word, so that must wait. The simulator also ended a round while a front was still draining, and its kernel could not wait for a file's lock.

When every keeper forgets, the one witness that had cosigned an abandoned entry rightly refuses the log from then on. A later round took a site, and so left two witnesses. The round now ends as an operator must end it, by emptying that witness's disk.

## What a seed costs
These are means of seeds 1 to 14 as whole deployments, before links had TLS, on a virtual EPYC whose load was between 45 and 115. They are good to about a tenth.

| Build | Processor seconds |
|---|---|
| The `dev` profile | 7.9 |
| Optimised with `lto = "off"`, and with the four changes below | 6.7 |
| The same with `lto = false`, which lets a crate's units inline each other | 5.5 |

With TLS, the mix of storms and deployments costs 6.1 s a seed (the mean of 2,600), or 17 core-hours for 10,000.

So we never saw 28 s, and we did not get a deployment several times cheaper. The profile is flat: about 25,000 HTTP requests, spread over all the servers, with no function above 4%.

| Change | Share of the profile before | After |
|---|---|---|
| Check each Ed25519 signature once | 10% | 1.5% |
| Free lists in place of `malloc` | 8% | 3% |
| Thirteen more calls that skip the signal | About 110,000 signals a run | Not measured alone |
| No backtraces | Not measured alone | |
| Huge pages for the heap, tried later on four seeds | | 0% to 20% faster |

Nodes and keepers take a third of a run, and proposers a quarter. Repair and counting live inside the node and need a witnessed log, so a scenario that drove them without the rest would have needed a second ledger, and could save half at most. The model check
already plays writers, sealers and keepers with no I/O. The cheap scenario is therefore a whole deployment that is short and small, with about three times the faults.

## The last five failures
At `b3eabffe`, 9,995 of seeds 1 to 10,000 passed. Seeds 1387, 1633 and 3479 are above, and 9403 looks like 3479. At `246598a4`, which has those fixes, 1,996 of seeds 10,001 to 12,000 passed. We replayed those four there. Seed 7636 was only read, and looks like 10200.

| Seed | Cause | What was done |
|---|---|---|
| 11390: ten releases wrongly lost | **The system's.** A store confirmed a segment's empty first batch, was restored, and was ready before the ledger had that segment, which refills passed over. The other named store then lost its disk. The keepers had restarted, so the sealer asked the stores, found nothing, and sealed the segment as lost | A starting store copies such batches too, and an opening counts as a put in hand. Without the copy, 9 of 12 seeds of the new round `late-open` fail |
| 10200, 7636: a group stopped giving receipts | The judge's. Two keepers were down until the load ended, and the fleet is told of no simulated fault | The same ten seconds apply, less the time from when a round has struck half of some peers until its repair |
| 11025: no release while a node was dead | The round's. Every store had just been restored, and a loss is logged only on every node's word | The run first demands that releases settle |
| 11615: a node lacked a build | The scenario's. An upgrade published its binary in the half second before every proposer got an older disk. The nodes rightly asked for it to be published again, and no simulated operator does that | Nothing. Timing the fleet's upgrade out would repeat the publication, but would also cut short real upgrades on busy machines |

An independent check of the new judge found it loose in two ways. Two peers that are struck in turn within one round count as a lost quorum. So does a struck ledger, although nodes can often do without it; the round `ledger-down` demands those receipts.

A starting store whose log is behind may now take a first batch from a store that the segment does not name. If every named store and two keepers have also forgotten, the segment is then sealed short where it would have been lost, unless it has a mark. That is within K22c.

Three more came from tests and from reading:

- **A refill on a slow disk took over 280 s**, since it copied files one at a time, each with its own syncs. It now copies four at once. We first suspected the configuration, because the status said "it is in no triple". That was the reason why an earlier try had failed, and the status now says so.
- **A sealer waited for a store that had died after giving it the only copy**, since it listed the holders again. Any quorum may now confirm the copy instead.
- **Stopping an idle enclave can delete a key that has just arrived.** We left this. A giver counts a copy only after the taker has described and saved it. Describing it marks the enclave as in use, saving fails once it has stopped, and the host has one thread.

## Where that line of work stopped
With these fixes, a campaign from seed 20,000 was stopped after 470 seeds, all of which passed (`dev` profile). That is too few to show a rate below one in a thousand. Seed 11615's kind can recur. Seeds 1 to 10,000 have not been played since these fixes.

## Brought onto the main line
At `cf2a1749` the first 452 seeds to end all passed, and so did 47 of the 48 named tests. The other one found a loss that no drawn seed had.

**A store was ready while something that it had confirmed had one copy.** A starting store waited for one mate's puts, and then copied that mate. But a put that the second mate had in hand could land on the first afterwards.
If the writer's own disk was full, the only other confirmation was the lost disk's. Seed 4 of `stale-confirmation` lost a charged draft in this way.

That round was written for this very fault, and had passed for a wrong reason. It waits 400 ms or more before it takes the second disk, and by then the store's next regular repair has usually made the copy.
The round `hasty-restore` takes that disk at the instant when the first store is ready.

| | Seeds of `hasty-restore` that lose acknowledged hours |
|---|---|
| Each mate is copied after its own puts | 3 of 12 |
| Each is copied after every mate's puts | 0 of 24 |

Waiting for every mate before copying any would be shorter. But a node that restarts beside a dead mate would then never repair itself from the live one. So it copies at once, and again when the last mate has answered.

The optimised profile was left behind. It saves about 30% of a campaign, but costs a second build, and its seeds do not replay in the `dev` build that a debugger wants.

At `a2f7b9e4`, which has that fix and the new rule for sealing, seeds 1 to 2,000 all passed. The last change to [reading ahead](judging-nodes.md#what-the-first-tour-found) came after them.
