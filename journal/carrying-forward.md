# Carrying events forward, and waiting for actions

## The problem
Version 0.1 erased a phone's events when it sealed them, and a slot closes one to two hours later. Android puts a retry off for 2 to 24 hours, and iOS for as long as it likes.
With retries up to six hours late, 287 failed attempts cost 198 phones their day, which was 3.3% of all check-ins. With prompt retries, 280 cost none. The SDK's next call then said `saved`.

The same erasure dropped what the user did next. An action after the check-in was counted as `none`, which we reckoned at 4% of actions for each hour of delay. "Report and block" kept only the block.

## The options
Only the chosen ones were built, so the rest is argument.

| For late retries | Verdict |
|---|---|
| Keep slots open for 72 hours | Every release would wait for that, or be revised at a second cost in privacy |
| Seal the events again after any failure | An upload whose receipt was lost would count twice |
| Carry on `closed` | It means "an earlier copy may have counted". Even a first attempt can arrive twice, through a front that retries |
| A fourth kind of receipt | 0.1's phones would take it for a forgery. `refused` already means "it does not count": see [the servers' side](verdicts-on-late-uploads.md) |
| **Carry on `refused`, or if no byte left** | Chosen. The next upload is charged in full, so a lying host gains no privacy loss. Twice and seven days bound how long he can draw one event out |

| For late actions | Verdict |
|---|---|
| Actions as events of their own | A rate's two sides would fall in different uploads, and logged jobs read the column |
| Hold a warning until it has an action | Warnings with quick actions would be counted a day before the others, which bends every rate during a wave |
| Hold every warning for every job | Jobs that watch for waves would lose three hours for nothing |
| **Hold it for three hours, for jobs that read actions** | Chosen. With a guessed median delay of two minutes and a long tail, a simulation's loss fell from 2.1% of actions to 1.0% |

## What we got wrong at first
- **"Reads `action`" is not enough.** A logged job with `hours_ago <= 1` and a test of `action` would have seen nothing for ever. Jobs that read `hours_ago` keep the prompt cursor, and so still miss late actions.
- **A frozen close ended the pending upload**, as did 25 hours. Both come before the verdict does. The phone now waits until its key is gone. The price is that a phone whose group was removed skips one check-in, with no loss.
- **A count of carries on each row** would have made "a day was lost" depend on whether there were rows, against P7. The phone keeps a public list of the uploads that it holds, and a row names the first that held it.
- **`was_blocked` could be a column of somebody's schema.** There it stays the app's own. And drawing the two new columns in plans moved every plan's figures, so plans derive them from `action`.

## What each part gains
The retries at once, after 1 s and 3 s, need nothing of the servers, and help only with failures shorter than that. "No byte left" covers a phone with no signal for any length of time up to seven days.
The verdict covers the rest, until the end of the next UTC day. A phone that may have sent its upload, and stays away for longer, still loses that day, and says `earlier-lost`.

A cursor is a bit on each row, and six are free. Rows that were recorded before a cursor existed lack its bit, so they are never counted for it.

## The timetable
A check-in was due at a random moment of the next day. A phone that was woken once a day checked in on 674 of 960 days: 50% at 00:30 UTC, and 98% at 23:30.

| Option | Verdict |
|---|---|
| Check in at the first run of each day | Punctual phones would check in at the earlier of their two tasks, or when the app is opened |
| A fixed time of day for each phone | The relay could follow a phone by it |
| Learn from a missed day | It misses that day, and again whenever the rhythm changes |
| Check in if this run is late, and the next is likely to fall tomorrow | A daily run is punctual by chance, and then skips |
| **The same, and never ask to wait over eight hours** | Chosen. One or two runs a day are then always late. A punctual phone pays up to three idle runs a day |

Phones that were woken once or twice a day, at each of the 24 hours, now check in on all 319 days after their first. A phone that dozes for long checks in earlier in the day than it did, which we did not measure.

That left the one day in 16 on which such a phone fetches a token, which [has a page of its own](bugs/s10-one-run-a-day.md).

## Rows beyond 1,000
Of 1,500 rows, 500 went with no error. The bound is what the fixed time for counting and the padded file can hold (P7), so raising it would slow every phone and only move the loss.
Sending the surplus a day later fails for a phone that has as many every day. So equal events share a row, and are counted in one step. We first meant to fold all that were equal, but that would have left the stopwatch's
phones with almost no rows to count, and it changes their order. The phone folds only as many as it must. Different rows beyond the bound are still dropped, as `STORE_FULL`.

Folding first broke the margin of the 200 ms in which a full queue of 10,000 changes is written (P7). It encoded each row three times where 0.1 had once, and each action searched the shared rows and shifted the rest.
Now a row is encoded once, and all actions are one pass. These are for a full store and a full queue of small rows, in a debug build on a busy machine, as the best of five:

| The queue | At first | Now |
|---|---|---|
| Different rows | 21 ms | 12 ms |
| Equal rows | 13 ms | 12 ms |
| Actions on 25,000 warnings that share rows | 148 ms | 18 ms |

The timing test's clock counts allocations, so it passed all three at first. It now also counts them against one copy and one encoding of each row, and reads the processor's time for the actions.

A shared row kept each warning's name, at 10 bytes, so that an action could find it. At about 26,000 the row outgrew the store, and was dropped whole: of 80,000 equal warnings, 60,000 went.
Ranges of names would not do, since other events' names fall between. Now the oldest names go before any row does. Those warnings count, and only a later action on one of them is lost.

A forked child wrote to the block of the change log that its parent then overwrote. To pass its rows to the parent would need a channel that no phone has a use for, so it gets an error.

## Domains
A host with an accent, a leading space or over 48 characters became NULL. The `idna` crate now maps hosts as browsers do; [the library's size](sdk-size.md) has what that costs.
A key has 256 bits and belongs to the enclave, so a long name cannot fit. To cut it would merge different domains, and could spell an innocent one. A hash alone would tell an analyst nothing.
An abbreviation has the start, the end and 40 bits of hash, joined by `..`, which no real domain has.

`https:evil.top` still became NULL, since we looked for a slash after the scheme. So did a link in square brackets or asterisks, and one with three slashes and no scheme.
We did not take the `url` crate: it refuses bad Punycode that some browsers open, needs a scheme, and leaves unwiped copies of the whole link. Finding the authority takes ten lines, and a test tries 1,120 spellings.
