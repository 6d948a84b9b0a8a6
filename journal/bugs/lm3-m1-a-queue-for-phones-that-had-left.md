# LM3, M1: a front's queue served only phones that had left

M1 was [seen once on separate machines](../on-many-machines.md#one-triple-first-try-it-collapsed). An independent test of `7b0cf15e` brought about the same symptoms on one, as LM3.

**How it showed.** At 6,000 a second, a front's core was taken for five seconds. From then on uploads waited 4 to 7 s, phones gave up after 2 s and sent them again, and no slot closed.

**Cause.** [LM2](lm2-every-batch-went-to-all-nodes.md) cut the capacity to a third. The front's queue was bounded at 16,384 uploads, whatever time that was. Retries on a shared connection read no view, so nothing shed them.

**Fix.** LM2's. A queue that stands now [holds a second of work](../bounded-overload.md), and the front refuses the rest at once, however they came. A stall or a slow commit is still no such queue.
A retry that does reach its node [costs no write](lm1-one-upload-fills-the-disks.md).

**Cost.** One short lock for each bundle, or for each upload that comes without a relay. While every node is down, uploads beyond 4,096 are told `overloaded` at once, and not `no_quorum` after 1.5 s.

**Not done.** `tally load` still starts check-ins after its load's end, if it is behind. M1's own machines were not tried again.

**Tests.** `a_queue_that_stands_takes_no_more_long_before_every_place_is_taken` in `front`, and `retries_at_twice_the_capacity_wait_about_a_second_and_keep_the_servers_busy` in `serving`.
