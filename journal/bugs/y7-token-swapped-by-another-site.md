# Y7: another site could swap the console's token for its own

Found by the independent review of `998b8ca`.

**How it showed.** A site that had opened the console in a tab sent that tab to `#token=` with its own token. The user's next job was logged under its name.

**Cause.** The page took `#token=` from anyone, at any address.

**Fix.** The page takes it only from `tally console`, which accepts no secret but its own. The pages also send `Cross-Origin-Opener-Policy: same-origin`, so the
site that opened a tab cannot steer it.

**Test.** `console::a_lying_front_shows_no_numbers_and_gets_nothing_of_the_users_through_the_local_console`, in `commands`, runs `tools/browser/lying-front.test.js` in Chromium.
See its step "another site cannot sign the user in as somebody else at a front's address".

**Cost.** A link to a front's own address signs nobody in. No command made such links.

## The attempt to break it
By reading: another site can still send a tab of the local console to a link with a wrong secret, which only signs that tab out.
