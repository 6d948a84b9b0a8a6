# T8: a browser test opened enough connections to be shed

**How it showed.** At a load of 110, "strangers with thousands of made-up codes get no place ahead of a person", in `tools/browser/oidc.test.js`, failed once with "fetch failed". The log did not have the error's cause.

**Cause.** The test was wrong, as in [T7](bug-t7-a-test-took-shedding-for-a-fault.md). Node's `fetch` opens 200 connections for its 100 strangers, which we counted in every run.
A thread with 192 tasks that falls behind closes new connections unanswered, as it is meant to, and `fetch` does not dial again.

We ran the strangers alone against a front on one core, which we stopped four times for 0.9 s. In 4 runs of 13, between one and eight requests failed. Each was a stranger's second or third, and each had the cause
`ECONNRESET`, "Client network socket disconnected before secure TLS connection was established". Without the stops, none of nine runs failed.
We did not read the front's count of shed connections, but nothing else ends such a handshake: the timeouts are 15 s and 60 s, and the bounds are 32,768 connections and 256 MB.

**Fix.** Each stranger keeps one connection, so there are 100, which are too few to be shed. They still send 2,000 codes, nothing is retried, the person must get in, and the provider must be asked once.
The test now also demands that all 2,000 be answered with `no_such_path`, and a failure prints the socket's own error.

**Test.** The new strangers ran in turn with the old, under the same stops, and had all 2,000 answers in 13 runs of 13.
The other browser tests make a few requests at a time. One more in this file makes 100 at once, but only one each, after the strangers' connections are closed.

**Cost.** The strangers finish in about 2 s where they took 4 to 5, so they overlap less of the person's sign-in. The count of the provider's calls does not depend on that.

## T8b: a connection ended after an answer that did not say so

**How it showed.** While ruling out other causes, we sent a front the head of a POST to an unknown path, and held the body back until the answer came. The front ended all 180 connections, and 57 of the answers lacked `Connection: close`.
A client that believes such an answer loses its next request. We never saw this fail the browser test.

**Cause.** Hyper ends a connection on which an unwanted body is still to come. It looks for that when it reads, and a quick answer was written before it next read.

**Fix.** After a handler has left a body unread, `transport` yields once before it hands over the answer, so hyper looks first. All 60 answers of the same probe then had the header.

**Test.** `an_answer_that_comes_before_the_body_says_that_the_connection_ends`, in `crates/transport/tests/slow_clients.rs`, failed without the fix and passes with it. It also checks that an unread body which has all come keeps its connection.

**Cost.** One more turn of the task for each answer, on an HTTP/1.1 connection that has had a body left unread. We did not measure it.

**The attempt to break it** found no fault. Thirteen kinds of request were each sent 200 times to a server with one thread, and 200 times to one with two. They had bodies that were held back, half sent or whole, with a length or in chunks,
with `Expect: 100-continue`, behind 20 pipelined requests, or with a request inside the unread body. Each kind always had the same outcome, and every connection that ended said so once. The hidden request was never answered, and `100 Continue` came only from a handler that read the body.
An unread body of three chunks ends its connection even if it has all come, and the answer says so. The test passed 300 times in a row on a loaded machine. It writes each case in one piece, and runs on one thread. These probes were not kept, and did not use TLS.

## A second reading
Someone who did not write the new test read it. It demands all that the old one did, and also that every one of the 2,000 requests is answered. Neither version forces the strangers to overlap the sign-in, and the count of the provider's requests does not depend on that.
