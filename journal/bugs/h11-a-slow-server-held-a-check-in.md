# H11: a slow server held a check-in without end

Found by the independent review of `998b8ca`.

**How it showed.** A server that sent one byte every 20 s kept a check-in running, and no row was written to the disk meanwhile.

**Cause.** Both HTTPS clients limited each read, and not the request. Nothing limited a check-in's many requests together.

**Fix.** In Python and Kotlin, a request has 30 seconds, and a second more for each 16 KiB that has arrived. The SDK makes no new request once a task has
lasted ten minutes with the same allowance, and ends a step at its first failed request to a front.

**Tests.** `test_a_server_that_trickles_its_headers_or_its_body_is_given_up` in `crates/sdk/tests/phones.py`, and
`a_session_that_has_lasted_too_long_makes_no_more_requests` in the SDK.

**Cost.** A link slower than 16 KiB a second cannot fetch a large model. A server that really sends a model of 64 MiB at that speed still holds the writer for over an hour.

## The attempt to break it

By reading, trickled headers, a trickled body and many slow requests each meet a deadline. Kotlin's deadline has still not met a server that trickles.
