# T6: a test's backup raced the replica that it copied

**How it showed.** `a_replacement_is_awaited_by_a_machine_that_it_never_reached` in `replica` failed once in `make test`, and then in 17 of 200 runs, with twenty at a time. It stopped in the harness, because a file was not found.

**Cause.** The test backs up a replica that is running. The harness lists the replica's files and then copies them, and in between the replica could rename a draft. The replica did nothing wrong.

**Fix.** The harness begins the copy again if a listed file has gone (`replica/tests/group/harness.rs`). The test's faults, timing and checks are unchanged.

**Test.** The same test then passed 600 of 600 runs, with twenty at a time.

**Cost.** None.

## The attempt to break it

The retry had no bound. A name that is listed and can never be opened, such as a dangling link, would have made the copy call itself until the stack overflowed. It is now a loop that fails at the harness's deadline, and names the file.
The comment on `back_up` still said that the machine is down, and is corrected.

By reading, the change is as strict as before. It repeats only the harness's own copy, and only for a file that has gone, and it first removes what it had copied. No fault, seed or check of any test changed.
A copy of a running replica is not of one instant, but it was not before either. The tests of `group` were run again with the bounded loop, and pass.
