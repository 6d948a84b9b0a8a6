# O7p: a front with stricter endorsers called a genuine release gone for good

**How it showed.** In the check of the promises, one front demanded three endorsers while the ledger demanded two. It answered a genuine release with 410 and `unattested`, which says that the release will never come.
Another front served that release, and so did this one once its file was put right. A front whose file lacked the release's endorsers did the same.

**Cause.** The front took any failure of its check for a forgery, though its own endorsers and quorum can change.

**Fix.** A release that fails only by this front's endorsers is `pending` there, and is answered with 409. It is `unattested` if it fails even by any two of those who have an endorsement in the log. Neither is served.

**Test.** `answers::a_genuine_release_that_lacks_one_fronts_endorsers_is_not_said_to_be_gone`, in `attacks`, raises a front's quorum, takes out its endorsers, and puts them back. It failed without the fix.
The eight forgeries of A25 are all still `unattested`. The run that first showed the bug was played again with the fix. Every step of it held, and no request for a release got 410.

**Cost.** A front checks the quote of a refused release twice. A release that rests on endorsers whom the operator has taken out on purpose stays `pending`, as does a forgery for which he logs two endorsements of his own. `tally audit` still reports those.

**What it does not cover.** If two endorsers later vouch for the build behind an `unattested` release, and nothing else is wrong with it, the front then serves it.

## The attempt to break it

A25's test now goes on to log two endorsements of the forger's build, by keys of his own. The forgery that summed that build's counts became `pending`, the other seven stayed `unattested`, and none was served. The front's export left the pending one out.
So a forgery can pass for pending, as the cost above says. That gives the forger nothing new, since a release whose numbers he withholds is `pending` too. `docs/endorsing.md` said that a forgery is always `unattested`, and the console that the aggregators are at work on every pending release. Both are corrected.

By reading, every route that serves numbers takes them from one function, and only a check by the front's own endorsers is remembered. The scenario `forged-releases` in `promises/` has a lying front alter genuine releases, so it never reaches this code. It was played again, and held.
