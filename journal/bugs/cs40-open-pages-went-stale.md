# CS40 to CS42: open pages went stale, and a difference had two sets of ends

**Found by** a review of the console's fixes against what had been asked of them, and by reading.

| | It showed as | Cause | Fix |
|---|---|---|---|
| CS40 | Jobs and Transparency kept a job's first state and cost | Only Results and Health asked again | All four ask every three seconds, and say so if they cannot. These two change only what differs, so that focus and selected text stay |
| CS41 | Results kept "Expect it in 27 hours", and did not notice that a release which had fallen due was lost | It drew again only when the job's summary changed, or a release was `pending` | It also does so when the wait reads otherwise, or an open release is past due |
| CS42 | A difference of counts had ends that were one apart on the page and in `--compare` | The page rounded them to the nearest, and the command outwards | The API rounds them outwards, once |

**Cost.** An open page of Jobs or Transparency fetches the public record every three seconds, unless its tab is hidden. A front works that out at most once a second.

**Tests.** In `lives.test.js`, "open pages follow a job's cost", "an open list of jobs shows a retirement" and "an open page counts down". `agreement.test.js` demands the same ends. All four failed on the programs of `aff0fa36`, the last with "−14 (−50 to 23)" for −51. The lost release is in `large.test.js`, with a made-up API.
