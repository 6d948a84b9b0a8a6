# Y2: the console's link held a lasting token

Found by the independent review of `998b8ca`.

**How it showed.** After Ctrl-C, an open tab sent the engineer's token to whoever listened on the port next. The browser's history held it too.

**Cause.** The link's secret was the folder's own token.

**Fix.** The link holds a secret that is drawn for each run. The local console accepts nothing else, and adds the real token itself, so no browser holds that.
A tab that is left open still talks to whoever takes the port, and would show what he sends, but it has nothing to give him.

**Test.** `console::a_lying_front_shows_no_numbers_and_gets_nothing_of_the_users_through_the_local_console`, in `commands`, runs `tools/browser/lying-front.test.js` in Chromium.
See its step "the browser holds no token that a front or another run accepts".

**Cost.** Each run has a new link, even on a fixed port.

## The attempt to break it
By reading: the secret is good only at the console that drew it. A tab that is left open, or loaded again, shows whatever takes the port next, as any page at a
loopback address would. The manual now says to close it.
