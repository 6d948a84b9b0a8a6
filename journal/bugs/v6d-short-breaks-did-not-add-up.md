# V6d: breaks in service that were each under a minute never added up to an outage

**How it showed.** In tests of the host's reckoning alone. Forty seconds of silence and forty of refusals were no outage. Nor were two breaks of fifty seconds with four seconds of service between them, as when the only front that names an unknown offer stalls beside a healthy one.
With outages of 65 s and four seconds of service after each, 3,100 s of 3,450 counted as service. A slot could so use up its grace while phones were turned away, and they would lose their day. No acknowledged upload was at risk.
Found by reading the code, in a review of the fix of [V6c](v6c-a-stall-ended-a-spell-of-refusals.md).

**Cause.** Silences, refusals and failing proposals each had a timer of their own, and a moment of service set each back to zero.

**Fix.** One leaky bucket, in `aggregator-host/src/contact.rs`. Each second without service adds a second to a deficit, whatever the cause, and each second of service takes one away. A deficit of over a minute is an outage.
The first service ends the outage, but the deficit stays until service has made up for it. If it overflows again meanwhile, that outage lasts until none is left, so a group that flaps does not log a watermark at each flap.
A leader that waits for the witnesses now notes that itself, and takes no commit for service meanwhile.

**Tests.** In `contact::` of `aggregator-host`, these failed without the fix: `silences_and_refusals_add_up_to_an_outage`, `a_moment_of_service_does_not_hide_an_outage` and `outages_with_little_service_between_them_are_one_until_service_has_made_up_for_them`.
`short_breaks_with_as_much_service_between_them_are_no_outage` holds the other side.

**Cost.** Releases can come later after a run of short breaks. A leader that no front reaches, and that sees a commit less often than every two seconds, is now out of service, where once a minute used to do. Its slots then close after 24 hours at the latest.
Short breaks with as much service between them still count as grace, by design: a phone that retries gets through.

## The attempt to break it

With the real minute as an outage, an independent tester cut the fronts off for 20 s of every 23. The outage was logged, and all 20 waiting phones were saved. But service that is only too slow was missed, which is [V6i](v6i-grace-ran-while-batches-got-no-answer.md).
