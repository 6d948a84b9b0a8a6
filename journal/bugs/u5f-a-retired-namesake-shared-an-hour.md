# U5f: a namesake that was retired in mid-hour shared that hour in an export

**How it showed.** Two jobs of one name were on offer, and a phone answered both. One was then retired within the hour. The verified export had both jobs' rows for that hour, so a sum over it counted the phone twice.

**Cause.** [U5e's fix](u5e-namesakes-that-missed-the-same-hours.md) let two releases share an hour that one of them had missed. But an hour is also called missed if only some phones were asked, as when the job came late, was retired, or a group had no key.

**Fix.** The check no longer goes by missed hours. An export is refused if any offer for the hours that two of its releases share names both jobs. A job that takes a retired one's place is never in an offer with it.

**Tests.** `answers::a_namesake_that_was_retired_after_phones_answered_both_does_not_share_that_hour_in_an_export`, in `attacks`, failed as above without the fix.
`a_namesake_that_took_a_retired_jobs_place_is_exported_with_it` shows that an honest replacement is still exported. The tests of U5b and U5e are unchanged.

**Cost.** Two namesakes that were offered together are refused even if one was retired before those hours began. Each can still be exported by its id.

## The attempt to break it

A renewal that raced a replacement was logged beside it, which would have an honest export refused. That is [U5g](u5g-a-renewal-raced-a-successor.md), which was run and is fixed. The tests of this page, U5b and U5e were run again.

The rest was by reading. In the other order the front's job is refused, since the count of jobs has changed. Terms of one job share no hour, so they are never compared, even if one day's offer names both.
A front admits a namesake for the same hours only once the other is retired, and a term is resumed only after its successor is, so no offer names both. The new rule refuses all that the old one did, since an hour that neither job missed has an offer with both.
