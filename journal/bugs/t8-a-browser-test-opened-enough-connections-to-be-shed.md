# T8: a browser test opened enough connections to be shed

**How it showed.** At a load of 110, "strangers with thousands of made-up codes get no place ahead of a person", in `tools/browser/oidc.test.js`, failed once with "fetch failed". The log did not have the error's cause.

**Cause.** The test was wrong, as in [T7](t7-a-test-took-shedding-for-a-fault.md). Node's `fetch` opens 200 connections for its 100 strangers, which we counted in every run.
A thread with 192 tasks that falls behind closes new connections unanswered, as it is meant to, and `fetch` does not dial again.

We ran the strangers alone against a front on one core, which we stopped four times for 0.9 s. In 4 runs of 13, between one and eight requests failed. Each was a stranger's second or third, and each had the cause
`ECONNRESET`, "Client network socket disconnected before secure TLS connection was established". Without the stops, none of nine runs failed.
We did not read the front's count of shed connections, but nothing else ends such a handshake: the timeouts are 15 s and 60 s, and the bounds are 32,768 connections and 256 MB.

**Fix.** Each stranger keeps one connection, so there are 100, which are too few to be shed. They still send 2,000 codes, nothing is retried, the person must get in, and the provider must be asked once.
The test now also demands that all 2,000 be answered with `no_such_path`, and a failure prints the socket's own error.

**Test.** The new strangers ran in turn with the old, under the same stops, and had all 2,000 answers in 13 runs of 13.
The other browser tests make a few requests at a time. One more in this file makes 100 at once, but only one each, after the strangers' connections are closed.

**Cost.** The strangers finish in about 2 s where they took 4 to 5, so they overlap less of the person's sign-in. The count of the provider's calls does not depend on that.

The search for the cause also found [T8b](t8b-a-connection-ended-unannounced.md).

## A second reading
Someone who did not write the new test read it. It demands all that the old one did, and also that every one of the 2,000 requests is answered. Neither version forces the strangers to overlap the sign-in, and the count of the provider's requests does not depend on that.
