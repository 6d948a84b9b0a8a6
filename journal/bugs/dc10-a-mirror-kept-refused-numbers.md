# DC10: a mirror kept numbers that it refused, and one name failed every run

An independent test of `7b0cf15e` found both.

**How it showed.** After a build was distrusted, `tally release sync` refused its releases and left their files in place. A name of 22 emoji made a folder's name of 264 bytes, so every run failed.

**The cause.** Nothing ever removed a file, and escaping triples a byte.

**The fix.** A file whose release is refused, or is listed as `unattested`, moves to `.refused` with another ending. A change of endorsers has every file checked again. A folder's name that is too long is cut, and ends with the name's hash.

**A choice.** Files are moved and not deleted, and a release that is merely lost keeps its file. The mirror may have the last copy.

**The cost.** The first run after the upgrade checks every file again.

**The tests** are the end of `periods::a_copy_follows_new_releases_and_changed_marks_and_weeks_are_summed_everywhere`, and `the_longest_names_have_folders_of_their_own`.
