# KD23: a far larger fleet was thought to lose a large job's release

A review of `0a02a54c` suspected this from the constant of 40 million phones in `cost.rs`. It is not a bug.

`Job::is_too_large` holds only for a job that admission refuses at any size of fleet, and so only for one that was logged by hand. An admitted job's threshold rises with the fleet instead, and its release says by how much.
The tests in `enclave/protocol/tests/protocol/costs.rs` demand both.
