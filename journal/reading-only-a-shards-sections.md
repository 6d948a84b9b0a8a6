# Reading only a shard's own sections

## The problem
Sixteen triples at 300 check-ins a second kept up until their first slot finished. Then their open files grew from 5,000 to 150,000, and no release came. A build that counted every call showed 247,000 reads of batches for two finished counts. Two of the three causes were in reading.

- **Each shard read every batch of the slot, whole.** So the work grew with the square of the deployment.
- **A slow read went to every store.** One more node was asked each 250 ms, though only three of the 48 could have the batch, and each count read 64 batches ahead.

The third was that every node took up every task, which homes for shards ended.

## The options
| Option | Figures | Verdict |
|---|---|---|
| Ask only the stores that a segment names | Tried with tasks kept within their triple: every check-in was saved and 16 counts finished, but no release came in two minutes | Not enough |
| One pass over a slot for all of a node's shards | Reckoned: each node still reads every triple's 84 GB in a peak hour | It ties shards' failures together, and stays square |
| Stores push sections to counters | Not built | It needs leases and resumption. Pulling needs neither |
| Read each batch's header, and then ranges | Reckoned: a header is 2% of a batch, so 60 shards read 120% in headers alone, with a read for each batch | Still square |
| **Outlines in memory, and ranges** | Below | Chosen |

A store parses each batch's header when it is put or loaded, and keeps its tip, the previous tip, and its keys and slots. That is about 230 bytes (reckoned), or 0.7 GB for three hours at 300 batches a second.
An outline follows from a header that its tip vouches for, so it stays true if the disk later decays. Only a batch with wanted sections is read: its header, which must hash to the tip, and then those sections, which must hash to the header.

## What it gained
`tally bench --peak-hour 60000 --jobs 200 --tokens off`, with debug builds on four cores of a machine at a load of 80 to 90. Only processor time and bytes mean much there. One copy of the hour is 46 MB.
The old programs are those of `2163fe1d`. The new ones also count in two stages, which moves this work and adds none.

| Triples | Programs | Read from files, MB | Nodes' CPU for an upload, µs | From the floor to the close, s |
|---|---|---|---|---|
| 1 | Old | 94 | 26 | 2.2 |
| 1 | New | 47 | 20 | 0.3 |
| 4 | Old | 377 | 67 | 1.3 |
| 4 | New | 50 | 46 | 0.8 |

Each row is one run. The CPU includes twelve idle nodes' chores, which is much of it at this size. These runs came before shards had homes.

Old programs read one copy for each count. We take the further factor of two for a second node making the same count, and did not check that.

## What changed from the design
- **There is one way to read, and not two.** The design fell back on fetching whole batches from other triples. Here every store is asked for an excerpt, in order, so "every node lacks it" is still one loop. Only a store of an earlier release, which answers 404, is asked for whole batches.
  Reading ahead went with that, so such a store costs two round trips a batch until it is upgraded.
- **Other triples are not asked strictly one at a time.** A silent one would cost its whole timeout, and a lost region has a third of them. One more is asked each second, or at once when no call is in hand.
- **A store does not remember its walk from a seal.** A step is one look-up in memory, and an excerpt ends after 65,536 of them, or 1,024 reads, so that it fits in its timeout.
- **"Nearest first" is its own store, and then the last that was of use.** Nodes do not know their regions.

## What it costs
A counter now trusts another node's store to have followed the chain, where it used to check each batch itself. It cannot check what was skipped without the headers, which is the cost that we are avoiding. Hosts are trusted for that already, and the enclave still opens each section.

Four of six nodes were moved from `2163fe1d` one at a time under load, and all 6,103 uploads were released exactly. So were 6,000 when nodes of `259f7c71` were all replaced with four hours uncounted.

A store that lacks the next batch gives no excerpt at all, so an old disk cannot give a shorter answer. `lib/store/tests/excerpts.rs` flips each byte of a batch in turn.
