# Q5: many large jobs took over a gigabyte that admission did not count

Found by the independent review of `998b8ca`.

**How it showed.** Seventy large jobs were charged 9 MB together. A million uploads took a host to 611 MB, and its enclave to 775.

**Cause.** Each open window keeps up to 4 MiB of cells that are not a chunk yet, which was not charged. All of a key's went into one part of every snapshot, and that part was copied several times.

**Fix.** A large job is charged 8 MiB for its two open windows, and each window's cells are a part of their own.

**Test.** `large_jobs_are_charged_for_the_cells_that_they_keep_in_memory` in `protocol`. It does not measure memory.

**Cost.** At most 15 large jobs run at once. A snapshot has one more part for each window of a large job.

## The attempt to break it

By reading only. A window keeps cells in memory only until its slots close, and an outage of the ledger opens no new ones. Memory was not measured.
