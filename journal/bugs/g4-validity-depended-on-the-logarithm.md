# G4: a job's validity depended on the machine's logarithm

Found by the independent review of `998b8ca`.

**How it showed.** A job was crafted to sit on the edge of the check of its threshold. A ledger replica whose C library rounded the other way judged it differently,
refused the next command that the others accepted, and never agreed with them again.

**Cause.** `privacy` used the system's `ln` and `exp`. And the ledger's state machine decided by how many jobs and offers had an effect.

**Fix.** `privacy` takes them from the `libm` crate, which uses only IEEE arithmetic and is pinned in `Cargo.lock`. The state machine now counts entries of each kind whether or not
they have an effect, so replicas of two versions append the same entries even if their checks differ.

**Tests.** `a_jobs_check_computes_the_same_bits_on_every_machine` in `privacy`, and `what_the_ledger_appends_does_not_depend_on_whether_earlier_entries_had_an_effect` in `ledger`.

**Cost.** One more library in the measured binary. A phone of another make, with another logarithm, may still refuse an offer that holds such a job.

## The attempt to break it

A job on the edge could still be offered to phones of another make: see [G4b](g4b-a-job-on-the-edge-was-offered.md). The ledger's state machine was not attacked.

A later review searched the crates that judge jobs for the system's logarithms and powers, and ran nothing. Outside tests it found only squares. The jobs of [G4b](g4b-a-job-on-the-edge-was-offered.md) were the one gap.
