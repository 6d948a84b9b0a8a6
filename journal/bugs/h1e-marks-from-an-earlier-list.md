# H1e: a release that had only just come out was shown without its marks

**How it showed.** `releases::phones_are_counted_and_an_engineer_reads_the_release` failed now and then. Its first `tally release get sites 1` had `hours_uneven` 0, and a later one had 2.

**Cause.** The command took the marks from the list of releases, and then fetched the numbers. `hours_uneven` is 0 until a release is charged. If the release came out between
the two requests, or the list came from a front that was behind, its numbers were printed with no mark.

**Fix.** At first the command fetched the numbers only of a release that the list said was out. The fix for [H1d](h1d-a-front-hid-the-marks.md) replaced that: no mark is taken from a list any more.

By reading, the other readers did not have this race. A front works out a release's standing and its marks from one state of the log, and afterwards only looks for the numbers
of those that were charged in that state. The local console took the marks from the labelled release, and an export takes only releases that are listed as out.

**Test.** `answers::a_release_that_comes_out_just_after_it_was_listed_is_not_shown_without_its_marks`, in `attacks`. Its front repeats a list from before the release.

**Cost.** None beyond H1d's.

## The attempt to break it

Its test was run again, and passed. The rest was by reading, and found nothing. A reader takes a release's marks from a copy of the log that holds its charge, and they depend only on the entries before that one.
An export waits for the charge of every release that it holds before it works out their marks.
