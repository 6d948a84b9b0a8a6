# FD10: only its owner could read the mirror of `tally release sync`

**Found by** an independent test of `7b0cf15e`.

**How it showed.** Every file had mode 600, whatever the umask, so a loader under another account could read none.

**Cause.** The command wrote them with the function that is made for secrets.

**Fix.** A new file gets 666 less the umask, as from a shell. A fixed 644 would have ignored a strict umask, and results may be private. A file that exists keeps its mode, so an old mirror needs one `chmod`.

**Cost.** None.

**Test.** `a_copy_follows_new_releases_and_changed_marks_and_weeks_are_summed_everywhere` compares the mode with that of an ordinary file.
