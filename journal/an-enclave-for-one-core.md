# An enclave for one core

**The problem.** The enclave answered 32 requests, of which 11 served only Raft groups. Endorsers had to read both kinds, and nearly all of the enclave's own tests drove Raft's:
the hostile host, half of the taint check, the tests of keys, noise and leaks, and about thirty tests of counting that lived in Raft's host. Deleting the requests first would have deleted the evidence for what stays.
So the tests were ported while both kinds existed, and the requests went afterwards.

By `tools/measured` the enclave had 12,475 lines at `259f7c71`, and 11,796 once Raft had gone.

## What becomes of a deleted request
A node runs earlier builds to open their counts, and postcard names a variant by its place.

| Option | Cost | |
|---|---|---|
| Delete the variants | Every later request moves, so a node could no longer speak to a build of `259f7c71` | No |
| Keep them with their fields, and refuse them | Their types stay in the enclave, for endorsers to read | No |
| Number the variants by hand | serde has no attribute for it, so it needs an encoder of our own | No |
| A variant with no fields in each place | 11 lines. Postcard ignores what follows, so an old request is refused in the words that `tally upgrade` looks for | **Chosen** |

Four sealing purposes, one question and one source keep their places likewise. Only one purpose crosses builds, that of a chunk of cells, and a test opens one that the earlier code sealed.
Keyrings, sections and checkpoints never cross builds, so they simply lost their dead fields.

## The hostile host
A replica gave a partial from any state, so a schedule could judge any history by drafting from it. A node gives one only from a checkpoint that the ledger names, which is at most twelve in a schedule.
A plain port would have judged far fewer histories, and passed all the same. So the judge now keeps the set of uploads in every state and checkpoint.
Each count must report exactly the first uses that this set predicts, a spliced checkpoint must be refused, and a draft must hold exactly the uploads of named checkpoints. Before, it demanded only that none was there twice.

| Over 200 seeds, on nodes | Times |
|---|---|
| Drafts that held uploads, small and large | 383 and 242 |
| Ranges released with uploads; rival drafts refused | 371; 165 |
| Checkpoints loaded; splices refused | 1,291; 1,086 |
| Counts with a repeat; relabelled sections refused | 9,329; 406 |
| Expired keys refused | 861 |

Its two groups became two builds that may read each other's keys, since any nodes of one build share theirs.

**What it can no longer reach.** A replica ended a chunk of ids at every close, so 24 uploads made chunks. A node ends one only at 299,648 ids.
The moves with those chunks are therefore a written test with forged sections. For the same reason the attack that had caught `tokens-lost-in-a-checkpoint` cannot reach that code on nodes, and the patch now names a test of a million uploads.

## The planted bugs
Of the patches to Raft's code, those whose fault is about cold starts, votes or watermarks went with it. Nodes had their own already for missing syncs, old keepers' disks and unreported losses.
`forgotten-day-takes-uploads` went too, since a node's state never forgets a day.

| Played | How | Result |
|---|---|---|
| `checkpoint-parts-not-checked`, `draft-size-shows-counts`, both `partial-does-not-name-`, `readers-not-checked`, `rival-draft-revealed`, `stale-enclave-opens-uploads`, `ids-lost-in-a-checkpoint`, `no-deduplication` | Each patch alone, against the ported hostile host | All caught |
| `chunks-of-ids-not-awaited`, `tokens-lost-in-a-checkpoint`, `overfull-release-given-up`, `closed-slot-passed-over`, `section-under-another-header`, `noise-follows-from-the-salt`, `partial-from-any-checkpoint`, `partial-before-its-last-close` | Each patch alone, against the enclave's test that it names | All caught |
| Remade for nodes: both `grace-runs-`, `unlogged-chip-drafts`, `release-not-given-back`, `noise-redrawn`, `verdict-before-the-ledger`, `receipt-one-sync-early`, `hung-disk-not-noticed`, `empty-registers-count` | In one build, with each change behind a switch, against the test of a cluster that it names | All caught |

None of this was a run of `make planted-bugs`, which builds the servers again for each patch. `old-vote-resumed` and `loss-reported-twice` were not remade. The first has a twin in `sound-disk-skips-the-join`, and nodes have no abandoned history to report again.
The five other patches that name a workload were last played on Raft, and their workloads now run on nodes.

## What went wrong
- The first port sorted 300,000 cells in the 1 KiB of memory that the taint check uses. Two tests took minutes.
- One ported test locked the keyring twice in one statement, and hung.
- Making `Advance` impossible to decode seemed free, since only Raft's log carried one. A test of the issuer makes one up that way, so it stays.
