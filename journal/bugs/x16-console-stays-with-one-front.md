# X16: `tally console` did not try the next front

Found by the independent review of `998b8ca`.

**How it showed.** With the first front answering 503 and the second well, the page said that it could not be loaded.

**Cause.** The local console moved on only when a front gave no answer at all, and began with the first again at every request.

**Fix.** It uses `transport::Replicas`, which moves on after a 503 too, and remembers which front works.

**Test.** `console::a_lying_front_shows_no_numbers_and_gets_nothing_of_the_users_through_the_local_console`, in `commands`, runs `tools/browser/lying-front.test.js` in Chromium.
See its step "a front that is unavailable is passed over".

**Cost.** None.

## The attempt to break it
By reading, nothing was found.
