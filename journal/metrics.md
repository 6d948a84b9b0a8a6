# Metrics

**Problem.** Each role wrote Prometheus's text by hand: names, labels in braces, and one histogram's running sums. Nothing escaped a label properly. Only the front timed anything, so a slow upload could not be traced to a hop.

| Option | Why not, or why |
|---|---|
| `metrics`, with its macros | They write to a global or thread-local recorder, and the simulator runs every server in one process. We did not build this |
| `prometheus-client`, with a registry that each server keeps | Most gauges are worked out when they are asked for, so each would need a collector |
| The same, with a registry for each page, and the library's histogram | Our first draft. That histogram takes a lock from `parking_lot`, whose wakeups depend on addresses, and a test forbids the simulator to link it. It also counts one thing for each call, where a front counts a whole bundle |
| **The same, with histograms of atomic counters, which the library encodes** | Chosen: `lib/transport/src/metrics.rs` |

The names are the same, and the text is still version 0.0.4. `tally_upload_seconds` keeps its buckets, and gains five.

Five histograms time [the hops](../docs/operations.md#watch). Each costs two readings of the clock and two atomic additions for each bundle or batch, and nothing for a check-in. We did not measure that.

**P7.** None of them includes an enclave's work alone, and each times bytes whose size does not depend on any count. The front's and the relay's do include the enclave's opening of uploads, as `tally_upload_seconds` always has, and P8 covers that.
The test of leaks compares a node's series by name and label, and leaves out the values of its histogram, as it does those of its count of batches.
