# O7: rotating the roles' tokens undid a machine's settings

Found by the independent review of `998b8ca`.

**How it showed.** An operator replaced a leaked seed in the issuer's `issuer.toml`, and later rotated the roles' tokens as the command told him to.
The leaked seed was first again, and the new one was gone.

**Cause.** Tokens and gateway keys share a file with settings. The commands change the copy under `machines/`, and said to copy that over the
machine's own.

**Fix.** `tally machine update` takes only the tokens and gateway keys from the operator's copy, and names every setting in which the two copies
differ. `tally role-tokens` and `tally gateway` now say to run it. A replacement machine can only be made from the operator's copy, so the manual says
to make each change in both, and `tally machine replace` says so too. An old copy can still bring back other settings, but [not a leaked seed](o7b-a-leaked-seed-came-back.md).

**Test.** `mishaps::rotating_tokens_and_gateway_keys_keeps_what_was_set_on_a_machine`, in `commands`.

**Cost.** One more command on each machine. It drops the comments of a file that it changes.

## The attempt to break it
Only advice kept an old copy of the issuer's folder from bringing the leaked seed back, and `tally machine admit` still said to copy a file of settings. Both are
[fixed](o7b-a-leaked-seed-came-back.md). A replacement still lacks any other setting that was made only on its machine, and old credentials then worked again. That is [O7c](o7c-old-credentials-came-back.md).
