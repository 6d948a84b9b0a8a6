# T8b: a connection ended after an answer that did not say so

**How it showed.** While ruling out other causes of [T8](t8-a-browser-test-opened-enough-connections-to-be-shed.md), we sent a front the head of a POST to an unknown path, and held the body back until the answer came. The front ended all 180 connections, and 57 of the answers lacked `Connection: close`.
A client that believes such an answer loses its next request. We never saw this fail T8's browser test.

**Cause.** Hyper ends a connection on which an unwanted body is still to come. It looks for that when it reads, and a quick answer was written before it next read.

**Fix.** After a handler has left a body unread, `transport` yields once before it hands over the answer, so hyper looks first. All 60 answers of the same probe then had the header.

**Test.** `an_answer_that_comes_before_the_body_says_that_the_connection_ends`, in `crates/transport/tests/slow_clients.rs`, failed without the fix and passes with it. It also checks that an unread body which has all come keeps its connection.

**Cost.** One more turn of the task for each answer, on an HTTP/1.1 connection that has had a body left unread. We did not measure it.

**The attempt to break it** found no fault. Thirteen kinds of request were each sent 200 times to a server with one thread, and 200 times to one with two. They had bodies that were held back, half sent or whole, with a length or in chunks,
with `Expect: 100-continue`, behind 20 pipelined requests, or with a request inside the unread body. Each kind always had the same outcome, and every connection that ended said so once. The hidden request was never answered, and `100 Continue` came only from a handler that read the body.
An unread body of three chunks ends its connection even if it has all come, and the answer says so. The test passed 300 times in a row on a loaded machine. It writes each case in one piece, and runs on one thread. These probes were not kept, and did not use TLS.
