# Y1: through `tally console`, a front got the user's tokens for another application

Found by the independent review of `998b8ca`.

**How it showed.** A front refused the link's token, and named the company's real provider with the client id of another command-line program. One click on the
sign-in button gave it the user's access and refresh tokens for that program.

**Cause.** The local console passed on `/api/sign-in` and `/api/sign-in/token`. Providers let such programs redirect to any loopback port, and the console lent the front one.

**Fix.** It answers `/api/sign-in` itself, with no provider, and does not pass on `/api/sign-in/token`. Nor does it pass on a pasted token, for which a front could
have asked in the words of a refusal.

**Test.** `console::a_lying_front_shows_no_numbers_and_gets_nothing_of_the_users_through_the_local_console`, in `commands`, runs `tools/browser/lying-front.test.js` in Chromium.
See its step "a front can neither send the user to a provider nor have what she pastes". The planted bug is `console-passes-sign-in-on`.

**Cost.** To use a token other than the folder's, start the command with `TALLY_TOKEN`.

## The attempt to break it
By reading: the local console never names a provider, passes on neither a code nor a pasted token, and serves nothing of a front's as a script. No way round was found.
