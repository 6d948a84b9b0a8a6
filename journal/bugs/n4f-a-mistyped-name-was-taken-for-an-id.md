# N4f: a mistyped name was taken for the start of an id

**How it showed.** `tally job retire 24` retired the job named `sites`, whose id began with those digits. Any mistyped name of a few hexadecimal digits, such as `a` or `b2`, could do the same. Found by an independent tester of the clients, by reading the code, and then reproduced.

**Cause.** What was no job's name was tried as the start of an id, however short.

**Fix.** The start of an id needs at least 8 digits. No job may have such a name, so nothing can be read both ways.

**Tests.** `a_mistyped_name_is_not_taken_for_the_start_of_an_id`, in `commands`. It failed without the fix.

**Cost.** Fewer digits no longer do. `tally job list` prints 12.

## The attempt to break it

An independent tester gave `tally job retire` none, one and seven digits of an id. Each was refused.
