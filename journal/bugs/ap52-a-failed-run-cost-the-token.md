# AP52, AP58: a failed or late run cost the token

**Found by.** An independent test of `63cddcec`, with the Python SDK against a running deployment.

**How it showed.** A phone that ran each day with no network, and then with one, never fetched its next token (AP52). Nor did a weekly phone that was once a day late, or once lost a receipt (AP58). Each then gave a whole run to the fetch, and a weekly phone's jobs by `event_date` got 14 warnings of 21.

**Cause.** A weekly phone had one chance to [share a run](../a-timetable-that-guesses-nothing.md), and the rules that refused it were wider than their reasons. Any earlier try that day refused it, though no byte had left. So did any pending upload, though it had never been beside a fetch. And any second run passed for a spare one.

**Fix.** Each rule now says what it is for.
- A run of which no request left is forgotten, but for the wait before a retry. One that tried only the issuer still bars the check-in, since the issuer can refuse a connection.
- One run a day may be shared, whichever it is, unless its pending upload may have been in an earlier one.
- A run is spare only if the day's check-in is done.
- Tokens are low when they would not last for two more gaps like the last.

We thought of forgetting the counts of tries too. Then a relay that cannot be reached would never make way for the fetch, and retries would not slow down.

**Test.** `ap52_` in `sdk` draws up to ten runs with no network before each good one, and holds the phone to all the timetable's promises. `ap58_` tries each weekday, with a late run or a lost receipt in each of four weeks.

**Cost, and what is left.** A healthy issuer still sees one shared run for each token. One that refuses a weekly phone gets two, where it got one. A shared run may now hold a pending upload as well as the day's.

A phone that comes back with no token still gives its run to the fetch. An upload in that run would leave at a moment that the issuer chose, so privacy wins (`known_issue_ap58_`). And a shared run that times out is not made again that day, since both servers may have seen it. A phone to which that happens every time, and that is not run when it asks, runs out (`known_issue_ap52_`).

## A shared run that sealed nothing
A run whose view timed out put no upload beside its fetch, so the next run may be shared in its place. An operator who withholds views gets more fetches, and still at most three uploads beside them, which a test holds.
`ap52_a_phone_whose_first_run_` was an expected failure before. `known_issue_ap52_` now loses the upload itself, which may have been seen, and so must not go beside a second fetch.
