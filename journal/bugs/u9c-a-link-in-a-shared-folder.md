# U9c: an endorser's build obeyed settings behind a link that a stranger could swap

**How it showed.** The endorser's `.cargo` was a link to a link in a shared folder, which led back to a folder of his own. The middle link was swapped during the build, and the endorser signed a build that was not the commit's.

**Cause.** The fix of [U9b](u9b-settings-that-appeared-later.md) checked only where a chain of links ended.

**Fix.** The command follows links one at a time, and demands that every folder on the way be closed to other users.

**Test.** `rebuilds::a_build_obeys_no_settings_that_are_reached_through_a_link_in_a_shared_folder`, in `attacks`. Without the fix the leaky build was endorsed.

**Cost.** None.

## The attempt to break it

These were run, and are now part of the test: a path that enters the shared folder after `..`, one that ends in `.`, and a `config.toml`, `config` or `rust-toolchain.toml` that is a link through the shared folder,
to a file that is not there yet, or to itself. Each was refused.

By reading, the endorser's folder is resolved before it is checked, so a link to it hides nothing. The command does not check `CARGO_HOME`, `RUSTUP_HOME` or `PATH` unless they are among the settings above that folder.
They are the endorser's own toolchain, and [endorsing.md](../../docs/endorsing.md) now says so.
