# O7l: a power came back at the very revision that took it out

**How it showed.** One edit on a machine raised `revision` and took a power out. A copy of the file that had the new `revision` and still gave the power, and that had never run, then brought the power back.
It was found by reading [O7j's fix](o7j-an-old-revision-lost-every-power.md), and shown in a unit test.

**Cause.** A power was revoked only at the revisions at which it had been given, and not at that of the file which lacked it.

**Fix.** A power that has just gone is revoked at the file's own revision too, if that is higher.

**Test.** The last lines of the unit test in `ledger-client/src/powers.rs`. They failed without the fix.

**Cost.** Such an edit adds one more entry to the log for each power that it takes out.

## The attempt to break it

The fix covered only a power that had not been revoked before. One that was already ignored, and was taken out again as `revision` was raised, still came back. That is [O7m](o7m-an-ignored-power-came-back-when-the-revision-was-raised-for-another.md), which was shown in the unit test and is fixed.
The tests of powers in `mishaps`, which use real processes, were run again with that fix, and passed.

The rest was by reading. Both revocations of a power go into one append, and both are counted before that, so a broken front does not pass its bound by them. The log holds both, so a lost directory forgets neither.
A file of a lower revision revokes nothing above the revisions at which the power was given. The fix only added lines to its test, and changed no expectation.
