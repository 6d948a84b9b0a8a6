# Y3: `tally console` let the front read and set other local programs' cookies

Found by the independent review of `998b8ca`.

**How it showed.** The front was sent the login cookie of a notebook at 127.0.0.1, and replaced it with its own.

**Cause.** Browsers keep cookies by host and not by port, and the local console passed on every header in both directions.

**Fix.** It passes on none. It makes each request afresh, and returns the answer's body under a type and headers of its own.

**Test.** `console::a_lying_front_shows_no_numbers_and_gets_nothing_of_the_users_through_the_local_console`, in `commands`, runs `tools/browser/lying-front.test.js` in Chromium.
See its step "a front sees and sets no cookie, and sends the browser nowhere".

**Cost.** None.

## The attempt to break it
By reading: each request is made afresh, and a refusal is written out again from its status, code and words. No header crosses.
