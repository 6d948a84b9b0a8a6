# Sealers accept lineage

**How it showed.** One node was stopped for 20 s while the keepers restarted one at a time, each when the last was ready. Two hours were then marked `unverified` for every job, in three runs of three, although no disk could be old.
The test `k22c_a_power_cut_that_spares_two_witnesses_` failed in one run of two for the same reason: a segment still named a keeper's earlier process.

**Cause.** A sealer trusted only the very processes that the segment names. [Writers already counted their descendants](bugs/nd70-keepers-that-restart-unnoticed.md).

| Option | Verdict |
|---|---|
| A keeper is ready only once every writer has named it | A node that is down names nobody, and that is the case in hand |
| Seal a silent node's segment sooner | It rests on speed, and a short stall would cost a writer its segment |
| Count a fence's answer if its process turns out to be a descendant | This was the first design, and it is unsafe: see below |
| **Learn the lineage, and then ask that process again** | Built, in `segment::sealer::unheard` |

**Why it is safe.** A commit has the votes of three seats, each asked in the knowledge of the others' stamps. A descendant in one of those seats copied two other seats, so one of the other two.

| The voter there was | Then |
|---|---|
| The source | It voted before it was copied, since the copying changed its stamp |
| An earlier process | The source is a descendant too, and held the vote by this same argument |
| A later one | It began after the descendant did, so the descendant's predecessor was not asked in the knowledge of its stamp |

**Three things that the first design missed,** all found by reading.
- A keeper serves a register once it has any two peers' copies of it, and names its sources only when it has caught up on everything. An early answer can rest on a peer that is no source, and lack a vote.
- The stores often answer before the lineages do. A sealer that then logged its seal would still mark the hours, by chance. It now waits until each unheard keeper has answered or failed once, which costs at most two timeouts of 2 s.
- A late answer can raise the tip while a batch is being copied, and the end of that copy set it back. That did no harm while one late answer was always the last. The tip now only rises.

**Checks.** The random schedules demand that a seal which only keepers vouch for holds every saved batch, whatever was forgotten. Four written orders of steps cover the rest.
The exhaustive search has no lineage, since catching up multiplies its states. There a sealer's first call to each unheard keeper times out, so that it still tries every order that it did.

Four wrong variants were planted, and each was caught: any keeper descends, one source will do, a descendant is not asked again, and the sealer does not wait. The schedules catch the first by themselves.
All 10,120 schedules pass. In 1,351 seals, three named processes had ended and keepers still vouched. With a real clock, the case at the top of this page now marks nothing.
The two seeds that leave a sealer many batches to copy no longer do, since the calls have changed. They are still among the 10,000, and 2643 and 5580 take their place.

**What stays marked.** Keepers that restart together copy peers that are still starting, which are no sources. No keeper can tell that from a restore. So the hours are still marked if they do so while one node is down, or just before it restarts.
[The stores now vouch there](stores-vouch-for-a-seal.md).
