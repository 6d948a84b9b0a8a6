# Three small faults of nodes

Later runs of the simulator, and of the tests of accidents, on nodes found these. `0a02a54c` has them all.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Hours that began after a triple had recovered were reported lost, in 2 schedules of 300 | An hour with no uploads repeated the day's last mark, though that checkpoint was gone | The count first sees that the checkpoint is whole | `counting::an_hour_with_no_uploads_` |
| A node that could not dial sealed 707 of its peers' segments in twenty minutes, with a test's short silences | It took them for dead | A segment that opens long after its node fell silent shows that the node is alive | In `lib/segment/src/writer/sealing.rs` |
| A wiped node exited, in 1 schedule of 10,000 | It stopped an enclave that nothing needed just as a peer gave it a key, and took that for a crash | An enclave that was stopped on purpose is no failure | None: the race has not been staged |

The first costs an empty hour one look at the node's own list of files. The others cost nothing.
