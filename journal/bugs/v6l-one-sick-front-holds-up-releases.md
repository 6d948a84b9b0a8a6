# V6l: one front whose batches get no answer holds up every release

**Fixed by [probes](../probes.md)**, and not in the way that is sketched below. It came with the fix of [V6i](v6i-grace-ran-while-batches-got-no-answer.md). Found by an independent tester, in the attempt to break that fix.

**How it showed.** One of two fronts had links to the group that stalled at large packets. The other saved hundreds of uploads. No release came in the 4.5 hours that were played, and the sick front's `/readyz` passed. `tally status` failed.

**Cause.** That front reports its failed batches, and each report counts as no service, for up to 24 hours. That protects the phones which it draws. But it goes on drawing them, since its readiness goes by the reminders alone.

**Why V6i's fix stays.** Without it, those phones lose their day. With it, releases are late and nothing is lost.

**What would fix it.** Such a front should fail its readiness, and tell the relay to pass it over. It would then get no batch by which to learn that it is well again, so it needs a probe of a batch's size. This has not been tried.

**Test.** `slots::a_front_whose_batches_get_no_answer_stops_drawing_phones`, in `accidents`. It was expected to fail until then.
