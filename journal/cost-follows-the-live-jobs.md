# Cost follows the live jobs

**Decision.** The catalog indexes jobs by name, by end and by place in the log, and releases by their numbers. The log stays whole, and in memory.

## The problem
A job is a run of terms of four weeks, so 200 jobs leave 5,200 terms and 146,000 daily releases in two years. With 50,000 old entries, nodes took 2.5 times the processor time, and the ledger three times.

| Who | Walked | How often | Now |
|---|---|---|---|
| The ledger's planner | Every term, sorted, and again for each running job | At each entry | The terms that have not ended, and each name's first |
| The ledger, for unstored releases | Every release, against a copy of every blob's name | Every 3 s for each node | The new entries, while the replicas have the same blobs |
| A node's agenda | Every term | At each entry | Those that still have a release to make, and new ones |
| A front's listing | Every term, and again for each job that renews | At each request | With `terms=latest`, what the command's table shows |

## Options
| Option | Verdict |
|---|---|
| An index in each role | Three copies of one idea, and admission is given only the catalog |
| Forget old entries, and keep the log on disk | Not needed for these bars. The one try, at `6e780f4e`, erased a secret too early |
| Have the listing leave out old terms by default | Programs read them there |
| **Four indexes in the catalog** | Built. They add about 45 lines to the enclave |

The ledger's answer about unstored releases decides when nodes erase secrets. So its short way is taken only if its own blobs did not change meanwhile, and every replica that it hears has the same digest. Otherwise it looks at all, as before.
It forgets what it remembered if its log is cut back, or a blob is found damaged.

## Results
`tools/old-log`, three runs of each, on eight quiet cores. The rate is 500 a second with hours of 16 s, so fixed costs weigh far more than in a real deployment.

| Days in the log | 28 | 730 |
|---|---|---|
| All servers, µs a check-in | 2,511; 2,491; 2,335 | 2,491; 2,602; 2,548 |
| Of that, the ledger | 433; 453; 433 | 504; 520; 477 |
| A listing, ms | 12.4; 12.4; 11.6 | 9.3; 10.3; 12.5 |
| The relay's start, s | 0.7; 0.8; 0.7 | 5.4; 5.9; 5.7 |
| Any other role's | At most 0.8 | At most 2.0 |

We did not run the old code on this log, nor the changes apart. A listing was quicker with the longer log in two runs, so its noise is about a quarter.

## What still grows
- That log has no old keys, offers, closes or segments, and its releases share one blob. A real one has about three times the entries, and a start checks each key's quote. The relay fetches the whole log at each start, 256 entries to a round trip, so it will be the first to pass 10 s.
- Finding which jobs renew, or were amended, still touches each term, though it parses none. Reading a release parses each term's notes, to find the schemas in use. The public record, the console's list and the audit show every term.
- Nodes walk every key at each entry. That is one for each shard and day.
- A front reads the names of its spare copies every 15 s, and replicas send each other all their blobs' names while they differ.
