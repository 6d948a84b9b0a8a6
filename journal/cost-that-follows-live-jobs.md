# Cost that follows the live jobs, and not the deployment's age

## The problem

Every role replayed the whole log at each start, and held it in memory. So did each `tally release` command. Five simulated years with one phone a day made 160,000 entries: a ledger replica then had 564 MB, `tally release get` took 14.5 s, and listing
an hourly job's releases took 55 s. That log was too light, and took hours to make. `lab/aging` now makes up ten busy years in a few minutes, with genuine quotes: 1.33 million entries, of which 271,000 are releases and 964,000 are rounds of segments' records.

On that log, before this work, a proposer had 1.5 to 2.0 GB, a front 1.4 GB and a witness 0.5 GB. No node answered within two minutes, and `tally release get` had printed no release after a minute.

## The options

Only the last was built. The sizes of the others are reckoned.

| Option | Why not |
|---|---|
| Keep only hashes in memory, and the entries on disk | Charges alone take 100 MB, and each start still checks 3,650 quotes |
| Page every map of the catalog from the disk | Exact, but an enclave would need proofs that nothing is absent, and every loop over the keys would read it all back |
| Store the catalog itself in a snapshot | Every checked type would gain an encoding, and a way to be made unchecked |
| **Index the entries by the slots on which they bear, and replay only those that are needed** | |

An entry's *span* is its own slots, or for a charge its job's. Jobs, endorsements, builds and settings bear on all slots, so names and retirements are never forgotten. A volume's index has the span of each tile, and a copy of those lasting entries.
A start replays what overlaps the *horizon* or later. A question about an old release replays the same way for that job's days. So there is one replay, and the snapshot holds little but the horizon and the last entries.

**The horizon goes by the log, and never by a clock.** A first draft kept 35 days of witnessed time. After an outage of two months, that would have forgotten a charge whose numbers were still only a sealed draft. It now stops at the first
job with a release that is not charged and stored, or the first offered key that is not closed.

## The enclave

| Option | Cost of a start | Against it |
|---|---|---|
| It seals its own snapshot | Constant | More measured lines, and a new machine still needs another way |
| The host gives a suffix of the log, after a dated checkpoint | Constant | P2 would rest on the witnesses' clocks |
| **It hashes the whole log, and keeps only what is after a horizon that the host names** | About 1.5 s of CPU for ten years | It grows with age. With 100 nodes the log is five times as long, and the first option will be needed |

The host chooses each enclave's horizon, and when it rises, so [an enclave acts only on what no horizon changes](#not-every-horizon-was-safe). Nothing is stored, so nothing can be rolled back. Tiles and the witnesses' request format were never used there, and left it to make room.

## What differs from a whole replay

A server that has restarted since it forgot a key would accept the same public key again under other terms, which a whole catalog ignores. Only a build of the operator's own could quote one. The auditor remembers every public key, and starts again from the first
entry if one returns, if any new entry but a charge has no effect, or if one bears on forgotten days. The console's Transparency page does not start again: its verdict on old entries stays as it was under the endorsers of that time.

## What went wrong

- **A restart forgot charges of a job that straddled the horizon.** A charge's span is its job's, and the copy that was being opened knew no jobs yet. The test against a whole catalog found 12 charges where there were 112.
- A front that had resumed asked the ledger for the log from its start, and appended it to itself. The first run on a cluster showed 22,012 entries against 11,015.
- A node on an empty disk never started. Its agenda compared each key with every other, and each record searched all earlier segments. It now forgets before it plans.
- The issuer wants only the time, and downloaded the whole log for it, which took 301 MB. It now checks only the checkpoint.
- A relay on an empty disk fetched 5,200 bundles one at a time, and had not finished in two minutes. It now fetches 16 at once.

## What still grows

Each term of a job stays in memory, 260 a year. Each release is a file, and the ledger keeps two sets of their names. A front reads the whole log in the background after a start, to find any that it lacks. A start on an empty disk holds
the whole log once, and the allocator keeps most of that memory until the next restart. The operator's commands that survey the log, such as `tally group remove`, still replay it all.

[The figures](../docs/benchmarks.md#age) miss three bars. The ledger and the enclave have over twice their first month's memory. The console's first page reads 48 releases one by one, and checks the quote of each. Through
`tally console` each of those also checked all 1,566 endorsements again. Checking them once took that page from 5.4 s to 3.6.

## Not every horizon was safe

This page first said that any horizon was safe, because each reason to refuse a charge is permanent. A reason can be forgotten, though. A second reading of `e104465d`, by a model that ran nothing, found the first two faults below.
Going through each use of the enclave's catalog found the third. Each has a test in `tests/horizons.rs` that failed first.

| What the host had forgotten | What it got |
|---|---|
| A lost close, just before each of three rival charges, in three enclaves | All three draws of one release's noise |
| A key's first entry, made for an earlier day by its own build, in one enclave but not another | Today's exact counts, on a chip that was endorsed until yesterday |
| The first day of a release, in the enclave that made a checkpoint | The counts were erased as unneeded, and another enclave released no rows |

Two rules reach across days. Jobs, builds, chips, endorsements and retirements are never forgotten, and an offer, its lineup, its keys and their closes share one day.

- **A job's charges** depend on the closes of all its days, and on each other through the budget. So the enclave acts only on a job that begins at its horizon or later. An honest node keeps every unfinished job whole anyway.
  Requiring only the release's own days stops a second draw, but a forgotten refusal would still shift the budget, and reveal a later release that the whole log refuses.
- **A key's first entry** decides its terms. Every catalog now keeps the day of each public key, 36 bytes, and refuses it for any other. An entry that fails its check claims the day too, or each start would check every old quote again.
  Dating a partial by its state instead would have left enclaves that disagree on a day's offers, and so on which shard takes a token. A key that the catalog lacks now gives no peer a partial.

A property test compares 100 random logs, each under random horizons, with their whole catalogs.

**A node took silence for "stored".** A proposer that had not yet read a charge left it out of `/v1/unstored`, so a node could forget the charge, and delete its only draft. Before it forgets, erases or deletes on that ground,
a node now says how long its own log is, and a proposer with a shorter one refuses.
