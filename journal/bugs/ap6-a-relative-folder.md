# AP6: a change of directory lost rows and an opt-out

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** After `chdir`, every write failed, and the next launch uploaded the warnings of a user who had opted out.

**Cause.** The folder kept its path as it was given.

**Fix.** Paths are made absolute at opening.

**Test.** `ap6_` in `sdk`.

**Cost, and what is left.** Nothing.
