# O7m: an ignored power came back when `revision` was raised for another

**How it showed.** A node ignored two powers that its file gave: one that had been taken out on purpose, and one that had been left out by mistake.
As `tally status` advised, one edit took the first out again and raised `revision` for the second. A copy that had the new `revision` and still gave the first, and that had never run, then brought it back.
It was found by reading [O7l's fix](o7l-a-power-came-back-at-the-revision-that-took-it-out.md), and shown in a unit test.

**Cause.** That fix revoked a power at the file's revision only if it had not been revoked before.

**Fix.** The exception is gone. Every power that a node once gave, and that its file lacks, is revoked at that file's revision.

**Test.** The last five lines of `a_power_that_was_taken_out_stays_out_of_every_later_file_until_the_revision_is_raised`, in `ledger-client`. They failed without the fix.

**Cost.** Each new `revision` adds one entry to the log for each power that the node once gave and now lacks, and these count towards its 1,024. So a node that has lost 30 powers can raise its `revision` about 30 times.
To give a power again, `revision` must be raised in the same edit, and not in an earlier one that has run. `tally status` names the number.

## The attempt to break it

Once the directory was lost, a node no longer knew of the powers that it had gained since it was made, so it revoked none of them, at any revision. That is [O7o](o7o-a-lost-directory-forgot-later-powers.md), which was run with real processes and is fixed.
With that fix, `the_log_alone_remembers_every_power_and_quorum`, in `ledger-client`, tries every history of four files with three revisions. A power was heeded exactly when the file's revision was above every one at which it had been taken out.

By reading, a front that reaches its bound by raising `revision` closes its API and says why. A ledger replica said nothing, which is [O7n](o7n-a-replica-at-its-bound-said-nothing.md). The fix only added lines to its test.
