# T6: a test's backup raced the replica that it copied

**How it showed.** `a_replacement_is_awaited_by_a_machine_that_it_never_reached` in `replica` failed once in `make test`, and then in 17 of 200 runs, with twenty at a time. It stopped in the harness, because a file was not found.

**Cause.** The test backs up a replica that is running. The harness lists the replica's files and then copies them, and in between the replica could rename a draft. The replica did nothing wrong.

**Fix.** The harness begins the copy again if a listed file has gone (`replica/tests/group/harness.rs`). The test's faults, timing and checks are unchanged.

**Test.** The same test then passed 600 of 600 runs, with twenty at a time. The change has had no second reader.

**Cost.** None.
