# U9b: an endorser's build obeyed settings that appeared after the check

**How it showed.** An endorser's folder lay under one that anybody could write. A stranger put `.cargo/config.toml` there once `tally endorse build` had begun, and the
endorser signed a build that was not the commit that he had reviewed.

**Cause.** The command looked once for other users' settings, and cargo reads them later. A second look after the build would not do: the stranger can take his settings
away again, and they can run a program of his as the endorser.

**Fix.** The command asks who could put settings there. Before it fetches anything, it demands that the endorser's folder and every folder above it belong to the endorser or to root,
and that nobody else can write to them. It demands the same of any settings that those folders hold, after following links. The checkout is closed to other users whatever the umask is.

**Test.** `rebuilds::a_build_obeys_no_settings_that_appear_in_a_shared_folder_above_it`, in `attacks`.

**Cost.** An endorser cannot build under `/tmp`, or under a folder that his group can write, even if he is its only member. The tests keep their endorsers' folders
in `target/tmp`, or in the user's own folders if that is shared.

## The attempt to break it

A chain of links through a shared folder got a leaky build endorsed. That was run, and is fixed as [U9c](u9c-a-link-in-a-shared-folder.md). The endorsers' tests changed only where their folders lie.

The tests in `rebuilds` were run as root and as another user, with the umasks 002, 022 and 077, and with a `target/tmp` that anybody could write. Only the one that needs root failed, under 002,
since its folder was then open to the group. That folder now has a fixed mode. Where the checkout lies under a shared folder, the tests need a private home folder.
