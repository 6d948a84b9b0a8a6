# U9c: an endorser's build obeyed settings behind a link that a stranger could swap

**How it showed.** The endorser's `.cargo` was a link to a link in a shared folder, which led back to a folder of his own. The middle link was swapped during the build, and the endorser signed a build that was not the commit's.

**Cause.** The fix of [U9b](bug-u9b-settings-that-appeared-later.md) checked only where a chain of links ended.

**Fix.** The command follows links one at a time, and demands that every folder on the way be closed to other users.

**Test.** `rebuilds::a_build_obeys_no_settings_that_are_reached_through_a_link_in_a_shared_folder`, in `attacks`. Without the fix the leaky build was endorsed.

**Cost.** None.
