# X2: a stranger could use up a relay's or a front's memory

Found by the independent review of `998b8ca`.

**How it showed.** A thousand HTTP/2 connections that took no answers grew a relay by 727 MB and a front by 2,336 MB. Sixty requests for blobs over HTTP/1.1 grew a front by 2,711 MB.

**Cause.** Short answers were not counted, each connection had an allowance of its own, and over HTTP/1.1 nothing was counted. Unfinished bodies and compressed headers were bounded only for each request.

**Fix.** A server has one account of 256 MiB for all its callers (`transport/src/memory.rs`, `serving/src/charges.rs`). A connection is charged for what it has sent that may still be in memory, its requests in hand,
its untaken answers, its streams, and its buffers beyond 32 KiB. Past the limit, the connections that have held the most for the longest are closed. At a quarter past it, nothing is read until they have gone.
No request is refused for this, so strangers cannot crowd out receipts. Blobs and bundles of entries that all callers share are not charged, and must be taken at 1 kB/s.
The relay, the front and the issuer have all of this. A witness has it for requests. The separate budgets of the gateway and of HTTP/2 are gone.

**Tests.** In `serving`: `untaken_answers_share_one_bound_however_short_they_are`, `untaken_answers_share_one_bound_over_http1`, `unfinished_bodies_share_one_bound_whether_or_not_they_are_read`,
`compressed_headers_count_for_what_they_become` and `other_requests_buy_no_time_for_an_untaken_answer`. The planted bug is `answers-not-charged`.
The test of the old budget expected a refusal after 65 long answers. It now expects the connection to be closed after 63 to 81.

**Cost.** A few uncontended locks for each read and each answer, and one more copy of a request's body over HTTP/2. Neither was measured. Under attack, an honest caller who is slow to take a long answer can be cut off.
Outside the account are each connection's first buffers, which the cap of 32,768 connections bounds, and the kernel's buffers, which `net.ipv4.tcp_mem` bounds.

## The attempt to break it
Six strangers opened 2,203 connections to a front in 25 s, each with 256 untaken answers of three kinds, and closed them early or late. The front grew by 474 MB. All 128 honest views were served, and the relay kept its one link.
That is slow churn, on a busy machine; a faster one was not tried. By reading, a superseded bundle of entries stays outside the account while a slow caller holds it, but only the log's growth makes more of those.
The replaced test allows up to 81 answers where the old one allowed 65, which is the quarter by which the limit may be passed. It demands a close, and the new tests bound all connections together.
