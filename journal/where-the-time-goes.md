# Where the time goes at 30,000 check-ins a second

## The question
The target is a peak of 30,000 check-ins a second with 200 jobs, in three regions 70 ms apart. Nodes have never been run on separate machines. One machine of 32 cores cannot answer this:
at about 500 µs a check-in, the servers alone need 15 cores at full use, and the phones as many again. So: at that rate, on separate machines, which phase takes how long, how far is each from what the
hardware needs, and what breaks first above it?

## The set-up
The release build of `259f7c71`, with one triple of nodes, on 31 virtual EPYC machines with AVX-512. Three nodes had eight cores each. Three machines of four cores each ran a front, a ledger replica and a witness,
and the fourth witness had one core. Twelve relays had four cores each, and twelve generators eight. `tally load` offered the load, with tokens, 200 jobs and uneven keys, and `tools/machine-time` sampled every machine.
The network is a tunnel that runs on the machines' own cores, with a round trip of at least 2 ms.

**This is the target's rate, and not its whole size.** A run lasts two minutes, in which twelve hours pass, so a slot has 300,000 uploads where a real one has 108 million. No ids were loaded first. The issuer did not run.
Each column is **one run**.

## The table
In all three, every release agreed with the generators' records. The table leaves out the few whole phones that run beside the load, and do not retry: 5 of 3,642 got no receipt at one site, and 104 of 3,639 across regions.

| | One site | Three regions | One site, pushed | The limit |
|---|---|---|---|---|
| Offered | 30,000/s for 120 s, a connection each | The same, 70 ms apart | 80,000/s for 90 s, on shared connections | |
| Saved | All 3,596,803 | All 3,600,401 | 7,197,554. Another 124 came too late | |
| Attempts that failed, and were repeated | 0 | 222,634 | 1,395,218 | 0 |
| **The whole job**, from the first check-in to the last release | **133 s** | **157 s** | **154 s** | 125 s, or 95 when pushed: the last hour is due then |
| **A check-in:** median; p99 | **130; 247 ms** | **352; 2,056 ms** | 138; 1,810 ms | 18 ms, or 154 across regions (1) |
| Of that, from the front to its answer: mean | 71 ms | 270 ms | 121 ms | 8 ms, or 144 |
| Generators had finished: half; 90%; the last | 122.7; 123.1; 123.2 s | 123.3; 123.6; 123.7 s | 92.4; 92.7; 92.9 s | 120.8 s, or 90 |
| From a slot's being due to its count's start | 0.2 to 2.5 s | 18 to 26 s | 2 to 46 s, growing | Under a second |
| **Counting a slot:** median; 90%; the slowest | **5.7; 6.3; 6.6 s** | 6.7; 8.6; 9.2 s | 11.3; 12.4; 12.9 s | 0.24 s, or 0.47 (2) |
| From the last count to its releases: half; 90%; the last | 1.0; 1.3; 1.3 s | 2.8; 4.1; 5.0 s | 1.2; 1.7; 1.9 s | A few commits |
| **CPU for a check-in**, all of Tally's servers | **431 µs** | 439 µs | 162 µs | 104 µs (3) |
| Relays; enclaves; nodes' hosts; the rest | 308; 71; 31; 21 | 319; 74; 29; 17 | 61; 66; 23; 12 | 73; 25; 5; 1 |

1. Eight round trips in turn (TCP, TLS, the view, the upload, relay to front, front to node, the copy and the commit), and two syncs of 1 ms. Across regions the copy and the commit take 70 ms each.
2. The same CPU time, 19 µs an upload, spread over the triple's 24 cores.
3. Reckoned: each operation's quickest time alone, with AVX-512, for 20 jobs and without the issuer. It is too low for 200 jobs, by an amount that we have not measured.

These are shares of the cores' time at one site, from the 10th second to the 110th. Across regions no share differs by more than six points.

| Machines | In programs | In the kernel, mostly sending | Waiting for a disk | Taken by the host | Idle | Each sends | Each writes |
|---|---|---|---|---|---|---|---|
| Relays | 17% | 31% | 0% | 7% | 45% | 11 to 65 MB/s | |
| Fronts, ledger and witnesses | 4% | 10% | 3% | 5% | 78% | 72 MB/s from one front, and under 1 from the others | 2 MB/s |
| Nodes | 11% | 7% | 2% | 5% | 75% | 18 MB/s | 30 MB/s, with the disk 11 to 19% busy |

On the relays' machines the tunnel and its kernel threads took another 475 µs a check-in, which is more than Tally did. So the latencies are worse than a real network's. A relay's threads waited 177 µs for a core for each 308 that they ran.

## Why the last were last
- **Counting waits for one core.** One node counts a slot, at 14 to 22 µs an upload, while three quarters of the triple's cores are idle. So one shard can count about 52,000 a second. At 80,000 each slot took 11 s and a new one came every 7.5 s,
  so the last release was 59 s late. A real peak hour would take 34 minutes (extrapolated).
- **Every relay sent to the same front.** It took all 3,636,472 uploads at one site, and 99% across regions, where two thirds of them so crossed a region once more than they need. We take that, and one node saving
  most of them, for the gap between 144 and 270 ms. At 80,000 a second that front sent 201 MB/s and used half a core, while 1.39 million attempts were refused as overloaded and the other two fronts stood idle.
- **Distance is taken for failure.** Across regions the nodes saved 4.32 million uploads for 3.65 million that fronts took, so 18% went to a second node too. At one site 1% did. Nodes also logged 935 times that they had made a release,
  against 590 at one site, for the same jobs.
- **The p99 across regions comes from two episodes.** The first three seconds were slow, probably while connections warmed. From the 79th to the 86th the p99 reached 7.8 s, and in those seconds one node's host took up to a third of its
  cores. That is only one of three copies, so it should have cost nothing. We have not traced why it did. In the other seconds the p99 was mostly 450 to 900 ms.
- **Across regions slots finished 18 to 26 s late.** The ledger logged that its probes were refused or shown old views. With hours of ten seconds that is two hours' grace, so this is probably the fast clock's doing.
- **Two relays lost a quarter and a third of their cores' time to their hosts,** and carried the least.

## What to do about it, in order
| Machines were | So | Which is |
|---|---|---|
| Waiting for one counter | Count several shards at once, and begin before the slot is finished | The only limit here that grows without bound |
| Waiting on one front and one node | Have each relay use its own region's front, and each front its own node. Allow for distance before sending a batch twice | About 130 ms of the median across regions, if we are right |
| Busy, in the relay | Give each connection less to do: 308 µs against 73 | 71% of all CPU |
| Busy, in the enclaves | Opening takes about 52 µs with 200 jobs | 12% |

## Wrong guesses
- We expected one triple with 200 jobs not to keep up with 30,000 a second. It saved and counted that, and saved 80,000.
- We expected the disks to matter. They were at most a fifth busy.
- We gave the deployment three fronts, and it used one.
