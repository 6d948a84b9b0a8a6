# ND70: keepers that restarted in turn, unnoticed, stopped receipts

An independent test of [RC8's fix](rc8-receipts-await-witnesses-after-keepers-restart.md) found it.

**How it showed.** With the ledger down, the four keepers restarted in turn, each as soon as the last was ready. Idle nodes then gave no receipts until the ledger returned. Nor did a node that restarted afterwards. Nothing was lost.

**Cause.** A writer could clear a keeper's new process only by reading from two that already counted. An idle one asks once a second, and by then fewer than two were left.

| Option | Verdict |
|---|---|
| A keeper is ready only two probes after its start, as was first proposed | It rests on speed, slows every restart, and helps neither a node that is paused nor one that restarts |
| Writers probe as soon as a connection breaks | The same, with a shorter gap |
| **Keepers say from whom they caught up** | Built. RC8's page had dismissed it, for changing the summary and the catching up. It needs neither |

**Fix.** A keeper notes which peers' processes it copied whole, of those that had caught up themselves. It also asks its peers for their notes, and keeps the last 64. That is its *lineage*, which is never written to a disk.
A writer that has no quorum asks for the lineages. It counts a process that had two sources which count or once did, and so on down the line. The code is `register::Ancestry`.

**Why it is safe.** Say that a sealer's quorum has the promise of an earlier process in this seat. That quorum also has an answer from the seat of one of the two sources.

| That answer was given by | Then |
|---|---|
| The source, before it was copied | The new process has the fence |
| The source, afterwards | The copying changed its stamp, so the sealer cannot count the two answers together |
| An earlier process than the source | The source counts, so by this same argument it had the fence, or the writer has read it |
| A later one | It began after the first had ended, so the first was not asked in the knowledge of its stamp |

Keepers that are restored together copy peers that are still starting, which are no sources. So they and their descendants never count.

**Cost.** Three more small calls at each keeper's start, and four for a writer that has lost its quorum. Keepers of earlier releases give no lineage, so beside them a writer leaves its segment only once the next has opened.

**Tests.** `receipts::nd70_*` in `nodes` pauses the nodes through eight restarts, and then restarts each. Four `stories::nd70_*` in `model-check` give the shortest orders of steps, and its random schedules run this code: 5,931 of the larger set were played, and none failed. The new calls change what each seed draws, so the test of long copying has two other seeds. The exhaustive searches leave it out, as they do clearing.
`receipts::rc8_*` restarted each keeper once an upload was saved, when the last might not have caught up, and an idle node might not have noticed. It now waits for the keeper, and no longer depends on the node.

That test also failed once in CI, at a load of 200, with its hour marked `unverified`. It moved the clock as soon as the ledger was back. A writer then had a test's three seconds, which are a real deployment's sixty, to seal its own segment before a peer did, who cannot vouch for it.
The logs fit that, and do not name the sealer. It and `an_idle_writer_*` now move the clock only once every open segment names the keepers that are running, so that no peer has anything to seal in doubt.
