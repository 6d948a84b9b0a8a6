# The configuration is one logged document

## The problem
Release 0.1 had four sources of truth for its settings: copies of the operator's folder, each machine's files, a directory of fourteen fields beside the log, and `withdrawal` entries.
None outranked the others, so the code guessed what the operator meant by comparing a file with its own past. Thirty-two bug pages (O4, O7 and O22) tell of those guesses.
Each fix added a case: powers with revisions, markers for powers gained, a revocation that stood for a group's number, an order of gateway keys by their first offer, and then a list of the keys that each replaced.
[O7v](bugs/o7v-an-old-folder-offers-an-abandoned-key.md) was the fourth fault in that order alone, and it showed that no case would be the last: the log cannot place a key that it has never named.

The directory also had to be recovered apart from the log. Fronts kept copies, with a tag from the ledger, and a refill waited five seconds in the hope that one would come.

## Options
These were weighed on paper. Only the chosen one was built, so none has a figure.

| Option | Verdict |
|---|---|
| One more check in `tally gateway offer` | It would compare the folder's keys with those that the fronts report, which is another guess. Nothing else gets simpler |
| Files signed by the operator, with a serial | A node with an empty disk cannot tell the newest from an old one. A restored folder signs a second file with the same serial |
| A document in the ledger's replicated state, beside the log | It gives compare-and-swap, but is lost with the disks, so the fronts' copies stay |
| Changes in the log, in the clear | [Rejected before](changing.md): it publishes private addresses, and measured code must parse it |
| **The whole document in the log, encrypted, naming the version that it replaces** | It is recovered with the log. The enclave sees three opaque fields. The rule needs no Raft, since it is a function of the entries |

## The rules
1. A version takes effect only if it names the current one. The operator reads, edits and swaps. A command's checks, such as "another group remains", run again if the swap loses.
2. Other roles ask for one of three named changes: a front retires jobs; the issuer reports its secrets' hashes and its keys; a front brings its 0.1 settings.
3. Drains, retirements and revocations stay public entries, logged in the same commit, and are no part of the document. So no edit can undo one, and the document does not grow with them.
4. A change takes effect when it is committed, so a revocation works while the witnesses are down. The operator is told of success only when it is witnessed, even if he only repeats it.
5. Every read waits for a quorum of replicas, and says whether the witnesses have confirmed the log. A front finds groups by an unconfirmed one, and judges no token by it. It keeps no copy on its disk.
   The price is that a front which restarts while the ledger is down no longer shows engineers `/api/health`.

## Details that needed a decision
- **A retry, or a rival?** Two commands that both take the next group number make the same edit of the same version. So a swap has a random salt. Its entry follows from the request alone,
  by AES-GCM-SIV with a fixed nonce, and a retry asks whether that very entry ever took effect.
- **An entry holds 64 KiB, and a schema may have a megabyte.** The plan was to keep only the schema's hash, and its text as a blob. But blobs are lost with the disks, which is how [O24](bugs/o24-an-added-column-vanished.md) came about.
  So a version names parts. Equal parts are equal entries, and a schema is logged once.
- **The issuer's keys** would add 500 bytes to every later version for each run. The document keeps those within 32 days of the ones on offer, which also bounds what a broken issuer can log.
- **The issuer's seed and accounts are secrets**, so they stay in its file, and the document has their hashes. An unknown one is still taken for the newest, and the one before it is revoked.
  A command that read them from the operator's folder would have had O7v's fault. The times, and the zero for a forgotten time, are gone.
- **Each machine still says where it dials the first groups**, and moved machines are still in `moves.txt`. The ledger cannot be used to find the ledger, and tests give each link a proxy of its own.
- **The roles' tokens stay in the files**, since the operator must be able to mend a ledger that can confirm nothing. `tally role-tokens retire` revokes the old operator's token in the log.
  A replica refuses that token once it has the entry, and lets no operator write or fetch blobs until its log is confirmed. Before then, an old file still lets that token declare a machine lost, or confirm a date.

## Coming from 0.1
The first replica that runs the new program logs the first version, from its file, the directory and the log. It replays the old commands on its disk, so the directory's merge survives as an importer.

Only a front knows its own grants and sign-in, and fronts may differ. Three ways to bring those were weighed:

| Way | Verdict |
|---|---|
| The union of all fronts | It gives a grant back to a front that had revoked it |
| The first front sets them for all | A broken front could grant a role at every other, which 0.1 did not allow |
| **A section for each front, taken once, under that node's own key** | Exact. The operator merges them when he likes, and once he has, no file is heeded again |

A 0.1 replica stops at a command that it cannot decode. So every change that needs no withdrawal is proposed as a plain append, which it knows, and is checked by rule 1 as it is replayed.

0.1's enclave and phones pass over an entry that they cannot decode. Its auditor does not: it reports a malformed entry. No existing kind can carry kilobytes without an effect or a finding, so auditors must upgrade first.

## Wrong guesses
- We meant to take the fields one at a time. But the merge, the copies and the powers share one type and its routes, and each step would have needed a format of its own to migrate from.
- A front remembered which releases it had checked, and listed endorsements by their number. Both caches relied on a restart when the endorsers changed. They are now keyed by the endorsers.
- We expected the code to shrink. The change added 2,290 lines of Rust outside the tests and removed 2,121. `v0_1.rs` alone has 241, and can go with the rest of the importer once no release opens 0.1's data.
- A front whose import was refused learnt nothing from the ledger, and so lost its way to every later group. It now keeps the configuration as an unconfirmed one.

## What was run
- The [0.1 fixture](../fixtures/README.md) imports whole, and keeps every setting after the disks of the ledger and the front are emptied and the old keys are deleted from the files.
- A deployment of 0.1's real programs was upgraded one machine at a time, twice: with the ledger first, and with a front and the issuer before two of the ledger's replicas. `tally status` passed after each restart.
- The scenarios `powers-1` and `revisions-3` of `promises/` held, on development builds.
- Five bugs were planted by hand, and a test caught each: a group's number that is not recorded, withdrawals that are not read back, a front that judges tokens unconfirmed, an old operator's token that is not revoked, and the refused import above.
