# X3, U2: a lying front showed invented numbers through `tally console`

Found by the independent review of `998b8ca`.

**How it showed.** A front listed a job named `..`. The results page then showed `666,666 ± 65` under a real job's name, although no release existed.

**Cause.** The local console verified four routes and passed every other path on. A browser turns `/api/jobs/../releases` into `/api/releases`, which is none of the four.

**Fix.** It passes on only a fixed list of requests, none of which carries results (`crates/cli/src/door/passing.rs`), and answers 404 to the rest. Each is made afresh from
its route, with no query. A downloaded blob must have its hash.

**Test.** `console::a_lying_front_shows_no_numbers_and_gets_nothing_of_the_users_through_the_local_console`, in `commands`, runs `tools/browser/lying-front.test.js` in Chromium.
See its steps "a job named .. does not lead the page past the routes that are verified" and "only the listed requests are passed on". The planted bug is `console-passes-all-on`.

**Cost.** Scripts cannot use the local console as a way to the whole API. A page that needs a new route must have it added to the list.

## The attempt to break it
By reading, every request of the results page was traced to its route. Releases, jobs and exports are verified, and the pages add the front's words only as text. The
share that phones held back was not verified, and a lying front made `tally release get` print one that it had invented. That is [X3b](x3b-an-invented-share-held-back.md).
