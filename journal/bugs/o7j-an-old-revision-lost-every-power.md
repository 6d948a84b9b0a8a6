# O7j: a file from before `revision` was raised lost every power

**How it showed.** A relay's token was left out of `front.toml` by mistake, and was put back with `revision = 1`, as `tally status` advised. Then the operator's copy came back, with `revision = 0`, as it does when a machine is replaced.
The front ignored every grant and every endorser too, though nobody had taken those out. By reading, a ledger replica would have heeded no endorser.

**Cause.** [O7d's fix](o7d-a-power-that-was-taken-out-came-back.md) took the same power at two revisions for two powers. So each change of `revision` revoked all that the node had given before.

**Fix.** A power is revoked only when a file lacks it. It is then ignored at that revision and at every lower one. `tally status` names the number that `revision` must pass.

**Tests.** `mishaps::a_file_from_before_the_revision_was_raised_keeps_every_power_that_was_never_taken_out`, in `commands`, failed as above before the fix.
The unit test in `ledger-client/src/powers.rs` expected the bug in its last line. It now expects the one power that was never taken out to be heeded, and also demands that a power stays out at lower revisions that never ran.

**Cost.** The log shows the revision of each revoked power, and which revocations are of the same power. A change of `revision` revokes none of the powers that the file gives. Since [O7o](o7o-a-lost-directory-forgot-later-powers.md), it logs a marker for each.

## The attempt to break it

"It is then ignored at that revision" was untrue if the same edit raised `revision`. That is [O7l](o7l-a-power-came-back-at-the-revision-that-took-it-out.md), which is fixed. The test in `mishaps` was run again with that fix, and passed.

The unit test's changed line had a second reader. No file in the test lacks `c` between its first use and that line, so to expect `""` was to demand the bug. The line still demands that `a` and `b` stay out,
and the new lines demand more than the old test did. It is as strict about safety.

By reading, an id keeps 224 bits of its hash, so two powers do not collide. A power that is taken out at the highest `revision`, 4,294,967,295, can never be given again, which fails closed.
