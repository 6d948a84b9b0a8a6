# Ten thousand a second on four cores

**Problem.** The aim is 2,500 check-ins a second for each core without AVX-512, at a p99 under 100 ms. With the relay's event loop, the issuer on the register and the vector code, four cores save all of that load, and miss the p99.
We tried what might shorten it.

Each row is one run of `tally bench --mode direct --seconds 30 --hour-s 10 --ids 2500000`, which fills each slot as the headline does. The machine was a quiet virtual Zen 3.
Two rows ran at once, on separate cores but one disk, so differences of a tenth mean nothing. The count runs from about the 22nd second to the 25th. Every release was right.

| Rate | Change | p50, ms | p99 | The p99 of a usual second | Of the worst | Refused | µs each |
|---|---|---|---|---|---|---|---|
| 8,000 | | 63 | 246 | 92 | Refused | 826 | 392 |
| 8,000 | Counting at the usual priority | 63 | 283 | 96 | Refused | 497 | 396 |
| 9,000 | | 70 | 210 | 102 | 328 | 43 | 377 |
| 9,000 | Time slices of 0.2 ms for hosts, the front and witnesses | 68 | 118 | 98 | 167 | 0 | 386 |
| 9,000 | At most 96 uploads to one core at a time | 68 | 133 | 112 | 184 | 0 | 390 |
| 9,000 | Bundles linger for 30 ms, in place of 20 | 76 | 145 | 130 | 186 | 0 | 397 |
| 10,000 | | 71 | 146 | 106 | 201 | 0 | 359 |
| 10,000 | Tokens for 32 days | 71 | 171 | 106 | 299 | 0 | 344 |
| 10,000 | Those short slices, and the issuer at a niceness of 10 | 67 | 164 | 92 | 281 | 0 | 345 |
| 10,000 | No ids loaded | 73 | 140 | 111 | 215 | 4 | 345 |

The switches were in a throwaway build, and we kept none.

- **Longer bundles save nothing that shows**, against our guess of 6 µs, and cost their length in latency.
- **Short slices are the best lead.** They took 4 to 14 ms off a usual second. One pair cannot tell that from chance, and they need a raw system call.
- **The worst seconds are the count's.** The first two rows were the machine's first runs, and counted at the same moment, so we suspect the disk. A checkpoint is written four files at a time, to the disks that must sync each batch. We have not traced it.
- **A usual second's p99 is about 90 ms even at 8,000.** A check-in waits for the relay's round four times, then for its bundle, the front's round, its batch's opening and two syncs. No one of those is a third of it.

## Before and after

These are three runs of each in turn, of `tally bench --mode direct --rate 5000`, alone on such a machine.

| | p99, ms | Refused | µs each | Relay | Nodes | Issuer | Ledger | Witnesses |
|---|---|---|---|---|---|---|---|---|
| `c65d3f36` | 82, 249, 158 | 4, 166, 13 | 522, 617, 608 | 248, 300, 292 | 105, 123, 121 | 79, 90, 90 | 39, 45, 46 | 39, 45, 46 |
| `37edc80f` | 86, 86, 114 | 0, 0, 131 | 404, 461, 442 | 181, 205, 196 | 97, 112, 104 | 55, 61, 58 | 29, 34, 34 | 30, 35, 36 |

One whole trial of the headline, at 7,000 a second, gave a p99 of 143 ms, with 0.06% refused. **Its first eight seconds with refusals were each at a multiple of ten, or the second after**, which is when a slot ends and the last but one is counted.
Short trials show the same with no ids loaded, and so did the older build. That stall, and not the CPU, is now what limits the rate. [We traced it afterwards](the-end-of-a-slot.md), and it is the CPU after all.

## The distance from the roofline

These are µs for each check-in at 10,000 a second, with ids. The floor is the kernel's and the cryptography's share, each timed alone on that machine.

| | Measured | Floor | The rest |
|---|---|---|---|
| Relay | 184 | 82 | rustls, HTTP, and sockets that are cold after the phone's pause |
| Nodes | 92 | 40 | About 16 for counting the loaded ids; three durable copies; the socket to the enclave |
| Issuer | 53 | 34 | Its connections, and lanes that are not full |
| Witnesses, the ledger and the front | 30 | 0 | [Commits](fixed-costs.md): 300 ms a second |
| **All** | **359** | **156** | At 2,500 a core the cores are 90% busy |
