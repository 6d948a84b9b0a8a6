# S10: a phone that runs once a day skips the day on which it fetches a token

## The problem
A fetch and a check-in never share a run. So a phone with one run a day has no check-in on one day in 16, and on every other day while its fetches fail.
Its events go with the next day's upload. Counts of phones for each day are lower by that share of such phones, and their events are a day late.

## Why it is not fixed
The issuer sees an account and a time, and the front sees an upload and a time. The operator runs both. A run lasts seconds, so two requests in it are matched by their times.
At 463 uploads a second that leaves some thousands of candidates, but the operator need not be passive. He can shut everyone else out for a minute, and then he knows whose upload he holds.
With a broken enclave he then has that account's counts, and through the token those of up to 15 other days. Blind tokens and the relay exist to prevent just that.

None of these was built.

| Option | Verdict |
|---|---|
| Fetch only a later run's token in the check-in's run | The token is hidden already. It is the time that names the upload, whichever token it carries |
| Upload, and then fetch | The front chooses the moment of the fetch, by holding back the receipt. It is A62 the other way round |
| Make the two at times that are fixed before the run | The operator can no longer move them, but they are still seconds apart |
| Wait within the run | The timetable keeps the two at least 15 minutes apart. iOS gives a task 30 seconds, and Android 10 minutes |
| Fetch through the relay | That hides an address, and the credential still names the account |
| Call the issuer in every run, as cover | Every upload would then be matched, and not one in 16 |
| Seal on that day, and send on the next | Its slot has closed by then |
| Ask a failing issuer less often | A phone has two days' margin for its next token, and without that it has no check-in at all |

## What an app can do
Any second run in the day is enough, if it comes when the timetable asks for it. An app may also call `fetchTokens` when it is opened, since the operator sees the account then anyway.
On a day when that comes first, the daily run has nothing to ask the issuer, and checks in.
