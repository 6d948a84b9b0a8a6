# Counting beside check-ins

**Problem.** The headline fills its slots with ten million uploads, so every ten seconds a node counts over 800,000 on the cores that serve phones. Nobody had run that on nodes, and it failed at once:
a node takes no upload for a slot that has not begun, and the benchmark never said that these had. Once it ran, a count of 216,000 uploads took 850 ms of one core.
In a profile, the scan was half of the enclave's part, and the table of ids a fifth.

## The scan with AVX2

These are µs for each upload, from two runs each of `cargo run --release -p counting --example cost` on a busy Zen 5.

| | The peak's 20 jobs | Five times those |
|---|---|---|
| Baseline instructions | 0.88, 0.80 | 3.9, 4.1 |
| The same source, compiled for AVX2 | 0.61, 0.63 | 3.2, 2.5 |
| And the processor's own count of bits: **what we ship** | 0.40, 0.32 | 2.4, 1.9 |

The price is a second version, which the taint check does not run on a processor with AVX2. Every processor with SEV-SNP has it.

## Who goes first

Nobody waits for a count, so a large request to count ran on a thread with a niceness of 10, from `faf1c030` on. It took any idle core, and a tenth of a contended one.

| Option | Verdict |
|---|---|
| Have the host pause between requests | It would slow a peak hour's count on a machine with cores to spare |
| `SCHED_IDLE` | It leaves a count 0.3% of a contended core, while that may hold a lock that uploads need |
| Lower the lane's own thread | It could never be raised again, and the next request on that lane may open uploads |

**Its gain is not shown.** [The one pair that we ran](ten-thousand-a-second.md) gave a p99 of 246 ms with it and 283 without, and another stall dominated both.
[Two more runs without it](the-end-of-a-slot.md) showed none either, so we removed it.
