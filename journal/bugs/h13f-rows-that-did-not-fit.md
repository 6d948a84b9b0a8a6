# H13f: a schema could allow rows that a phone cannot hold

**How it showed.** `tally init` took a schema whose rows were over 1,024 bytes. Phones then kept such rows without their last columns. The SDK counted that as a recording error, unless the column held a domain. Found by an independent tester of the clients, by reading the code, and then reproduced.

**Cause.** Nothing compared a schema with the limit, and the check of a row skipped the test of size for a domain.

**Fix.** Every command that is given a schema, among them `tally init`, `tally schema apply` and the one that generates an app's calls, refuses it if the longest row of any table would not fit. For an app that has such a schema all the same, a domain that does not fit is a recording error like any other.

**Tests.** `a_schema_whose_rows_do_not_fit_on_a_phone_is_refused`, in `commands`, and `a_domain_that_does_not_fit_in_its_row_is_an_error`, in `phone`. Both failed without the fix.

**Cost.** Optional columns count as if all were given at once. A deployment that already has such a schema goes on running, but cannot add to it or run `tally sdk generate`.

## The attempt to break it

An independent tester applied a schema whose row would not fit to a running deployment, and it was refused. On a deployment that already has such a schema, `tally sdk generate` is now refused too.
