# A fleet on several machines

## The problem
Whole phones cost the simulator about 1 ms of CPU a check-in, so one machine plays a few thousand a second. `tally load`
already ran from many, but its phones take the offer on trust and it checks only totals. Nothing could judge every promise
at a rate beyond one machine's.

## Decisions
Only the chosen options were built.

| Question | Chosen | Instead of |
|---|---|---|
| How do machines agree? | They never talk. Each has the same file, start time and deployment, and a share's number | A coordinator, which is one more protocol, and a thing to fail in a fault test |
| Who plays what? | Every share draws the whole run's arrivals, and skips other shares' phones | A seed for each share and a fraction of the rate. Then the traffic would depend on the number of machines, and no test could say that the shares add up to exactly one run. The price is that each draws every arrival's phone |
| Which uploads were counted? | The same serial job. Share i of n uses the serial numbers i, i + n, ... | A job for each share, which would make every upload longer with every machine |
| Phones with an old checkpoint | All belong to share 0, which logs the history and so can stop in it | Having the others read the ledger meanwhile: one that started late would silently have no old phones. Or copying phones' storage between machines, which is another step. The price is an uneven load, below |
| Merging | One history after another, with equal definitions given one number, and the longest ledger once | Sorting by time. The judge needs only each phone's and each upload's lines in order, and those are in one share. All count time from the agreed start |
| Where is the verdict? | Only in `tally check`. A share's `ok` is `null` | Judging each share too: its releases hold others' uploads, so the checks that matter most would have to be switched off |

Equal definitions must share a number, or checks such as `upload-size` would compare uploads only within a share.

Each history begins with a hash of the workload, the start and the deployment, and with its share's number. The one
mistake that this cannot show is two machines playing the same share while only one history is handed in. The serial job
shows that: the releases count uploads that nobody sealed, or count them twice.

`tally load` had its own clock plan and its own test that all shares are there. It now uses these. It keeps its run
file, since it has no workload.

## On separate machines
`workloads/steady.toml`: 3,000/s for 120 s, each check-in with a new TLS connection. There were three servers of 4 cores, four
witnesses, and four generators of 4 cores, all virtual (AMD EPYC). Each server in turn lost power for 8 s, at 21, 66 and 91 s.
At 41 s `tally group add` put a second group on three more machines; it gave its first receipt at 45 s. It was run once.

| Share | Check-ins, all acknowledged | Its machine's CPU | Lag at p99 | Latency p50, p99 |
|---|---|---|---|---|
| 0 | 116,866 | 42% | 1.8 ms | 23, 227 ms |
| 1 | 80,917 | 25% | 1.8 ms | 23, 226 ms |
| 2 | 81,045 | 24% | 1.8 ms | 22, 254 ms |
| 3 | 81,068 | 33% | 1.8 ms | 23, 237 ms |

The CPU includes the virtual network's. About 7% of check-ins first dialled a front that had no power, which is the p99.
`tally check` took 1.5 s over the 129 MB, found all 135 releases and no promise broken.

## What limits it
A tenth of that file's phones have old checkpoints, so share 0 always has more than a tenth of the load: more than about ten
generators need a file with fewer. The judge holds the whole run in one machine's memory.
