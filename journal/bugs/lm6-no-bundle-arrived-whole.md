# LM6: after a slow spell on a relay's line, no bundle arrived whole again

An independent test of `7b0cf15e` found it.

**How it showed.** Uploads of 16 kB filled a line to 65%. It had a third of its speed for 15 s, and after that there was no receipt until the load stopped.

**Cause.** The relay began every bundle's request at once, so their bodies shared the line. A front gives a body 3 s from its head, so with 3 s of backlog each was cut off. The relay then sent it again, which made 130% of the line.

**Fix.** A link begins a body only when those before it are nearly written, so each has the whole line. The others [wait for a bounded time](../bounded-overload.md), and a repeat is paid for from the budget.
In the same scene the slow line carried all that it could, the rest was refused, and every check-in was saved again once the line was mended.

Timing a body at the front by its connection's progress was not built: the queue would still have had no bound, and strangers call that route too.

**Cost.** A permit, a lock and an allocation for each bundle or encapsulated request.

**Tests.** `a_bundle_is_begun_only_when_the_one_before_it_has_been_sent` (11 bodies shared the line before) and `few_of_the_bundles_that_a_front_fails_are_sent_again` (all were) in `relay`.
