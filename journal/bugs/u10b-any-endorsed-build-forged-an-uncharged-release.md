# U10b: any build that was once endorsed could forge a release for the command line

**How it showed.** It was found by reading. The operator has a build that was once endorsed quote invented numbers, and logs those as a release's charge. An honest front and `tally audit release` refuse them, since that build is not the release's coordinator.
`tally release get` and the local console did not check that, so a lying front could have them shown. Also, `tally audit release` ignored `distrusted.txt`.

**Cause.** Those readers had no copy of the log when [U10](u10-a-withdrawn-build-forged-past-releases.md) was fixed. They later came to compare a release with its charge, but not with its coordinator.

**Fix.** They make the auditor's check too: the build that the log names as coordinator must have quoted the release, and summed every key. `tally audit release` heeds the `distrusted.txt` beside its policy.

**Tests.** In `attacks`, `a25_a_forged_release_spends_the_budget_and_nobody_is_shown_its_numbers` now also serves each forgery through a lying front, and `a_build_that_was_once_endorsed_forges_no_release_for_a_reader_who_distrusts_it` also runs an audit.
With the fix taken out, `tally release get` showed the forgery `not-the-coordinator`, and the audit passed a distrusted build.

**Cost.** None. A reader who has not been told that a coordinator's own build is bad still believes it.

## The attempt to break it

By reading, and by running its tests again. It found no fault. The log fixes a release's coordinator and keys when it is charged, so later entries cannot make a reader refuse an honest release.
