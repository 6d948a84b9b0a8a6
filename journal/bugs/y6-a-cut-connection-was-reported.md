# Y6: Python's client reported a cut connection as cheating

Found by the independent review of `998b8ca`.

**How it showed.** A connection closed in the middle of a job's long list. The check-in ended with `REPORT, not-logged`, and was not tried again that day.

**Cause.** Python's `read(n)` returns a short body without an error, and the short list did not have its logged hash.

**Fix.** The client raises an error if bytes are still owed and the body is within its limit. The check-in then says `unreachable`, and is retried.

**Test.** `test_a_body_that_is_cut_short_is_no_response`, in `crates/sdk/tests/phones.py`.

**Cost.** None.

## The attempt to break it

By reading, a chunked body that is cut short raises an error too. A body that ends only with its connection cannot be told from a cut one, but fronts and relays send none.
