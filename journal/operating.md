# Metrics, logs and stopping

**Metrics: in the node, with an encoder of our own.** A metrics library would have joined the measured binary. An
exporter outside it, reading `/status`, would have needed another port on every node and the operator's token. The text
format takes a dozen lines, so every role implements one trait. Nothing is collected in an aggregator: a scrape reads
its state. Memory use is not exported, since in a sparse job it follows the counts. The operator's token can append to
the ledger, so Prometheus gets one that is derived from it and can only read metrics.

**Logs: logfmt, always.** An aggregator has no environment from which to choose a format, and people still read these.

**A leader hands over.** We restarted witnesses, ledger replicas and aggregators one after another, waiting for `/readyz`,
under 500 check-ins a second for 40 s (19,784 in all). These are development builds, one run each, side by side on a
machine whose load average was about 70.

| | Restarts | Refused | Failed attempts | Longest stall | p99 |
|---|---|---|---|---|---|
| No restarts | 0 | 0 | 0 | 73 ms | 86 ms |
| SIGKILL, which is what SIGTERM used to amount to | 32 | 0 | 0 | 603 ms | 496 ms |
| SIGTERM, with a handover | 31 | 0 | 0 | 56 ms | 86 ms |

We had expected to need more: that an aggregator finish its batches too. It need not, since its front sends them to
another replica as soon as the connection breaks. Even a kill refuses nothing; the handover only removes the stall.

The first test of handovers hung. It stopped the next leader 40 ms after restarting the last, which had no vote yet: two
of three down. That is the restart rule at work, and it is why `/readyz` waits for the vote.

**A front drains.** Two fronts were restarted in turn under the same load, with no load balancer, so phones kept dialling
the one that was down. Every check-in was acknowledged in the end, in each run.

| | Restarts | Uploads that got no answer |
|---|---|---|
| SIGKILL | 36 | 123 |
| Drain, with `Connection: close` on every answer | 6 | 7,518 |
| Drain, with it only on the answer to an upload | 6 | 2 |

The obvious way was far worse than a kill: a phone fetches its view and uploads on one connection, and we closed it in
between. In the last run 998 other attempts found the front closing or gone, and those told to wait a second raised p99
to 1 s. A balancer that heeds `/readyz` should prevent them; that has not been measured. All this was over
HTTP/1.1. A relay that speaks HTTP/2 is not told to leave, and learns of it only from `/readyz`.
