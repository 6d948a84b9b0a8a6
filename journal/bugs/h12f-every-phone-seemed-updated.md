# H12f: the share of phones with a new version read 100%

**How it showed.** A number that describes the phone ran to 9, and the schema widened it to 20. An old app with version 9 skipped `COUNTIF(version >= 10) / COUNT(*)`, so only updated phones were in the denominator.

**Cause.** [H12c](h12c-old-apps-answered-about-new-values.md) left such numbers out of `needs`, because they are truly low on an old app. But the phone's older rule still skipped any job whose test lay outside its own range.

**Fix.** That rule no longer applies to a column of the phone that holds integers. `docs/protocol.md` says so. The phone in `outside/` has no schema, and is unchanged.

**Test.** `an_old_app_is_in_the_denominator_of_the_share_of_phones_with_a_newer_version`. Without the fix, the old app's section was empty.

**Cost.** If an old app cuts such a number to fit its range, it is counted with the number that it gave.

## The attempt to break it

An independent review tried a number that is not low on an old app: the phone's memory, whose range grew from 8 to 16. An old app on a larger phone leaves it unknown, and now adds to the denominator of `COUNTIF(memory >= 10) / COUNT(*)` alone.
The job has the caveat `older_apps`, but its words said that such phones are left out. They now add "or count as having none of the new values". The test is `the_caveat_says_that_an_old_app_may_be_counted_without_its_new_value`.
