# U9: cargo's settings could swap a library under an endorser's build

Found by the independent review of `998b8ca`.

**How it showed.** A `.cargo/config.toml` with `paths` replaces a library even under `--locked`, and changes none of the files that endorsers were told to read.
Cargo also obeys one in any folder above the build, and the build ran in the shared temporary folder.

**Cause.** The checkout was taken to be all that a build depends on, and only some of it was to be reviewed.

**Fix.** `tally endorse build` refuses a commit that has `.cargo`, `rust-toolchain`, `rust-toolchain.toml` or `target`. It builds inside the endorser's own folder, and
refuses if a folder above that holds such settings of another user's. `docs/endorsing.md` says to read the whole diff.

**Test.** `rebuilds::an_endorser_builds_with_no_settings_from_the_commit_or_from_the_shared_temporary_folder`, in `attacks`. It does not cover the check of other
users' settings, which needs a second user. That check is made once, before the build, so it does not make a folder under `/tmp` safe.

**Cost.** The endorser's folder needs room for a build, and the project can never have those four names at its root.

## The attempt to break it
Another user's settings were refused, even behind a symbolic link: see `rebuilds::a_link_to_an_endorsers_folder_hides_no_strangers_settings_above_it`, which needs root.
Settings that appear in a shared folder after the check were still obeyed. That is [U9b](u9b-settings-that-appeared-later.md).
