# N12: a short last week was charted among whole ones

Found by the independent review of `998b8ca`.

**How it showed.** In a job whose days were no multiple of a week, "every 7 days" fell from 226,373 to 33,866 at the end of each term.

**Cause.** A term's last release is cut short, and only its dates showed that.

**Fix.** The console marks it as short, with its hours, as it marks a partial release.

**Test.** "a term's last week is marked if it is short", in `tools/browser/large.test.js`.

**Cost.** None.

## The attempt to break it

By reading only. Outside the console a short release has its own dates, and in Prometheus its own `hours`, so it joins no series of whole ones.
