# One call for the daily work, and the SDK's own HTTPS

**The problem.** An app had to keep two timers, count failures, follow a table of outcomes, and write two HTTPS clients. Each step had a rule whose breach cost
privacy and showed in no test: never check in because a fetch has ended, send no cookie, resume no TLS session.

## The timetable

The obvious single call fetches tokens and then checks in. That would undo the tokens: the issuer knows the account, and the upload would follow within a second.
So the call keeps two timers on disk, does what is due, and returns when to call again.

Two independent timers are not enough either. A phone that was offline or dozing finds both overdue together. Rules that we considered:

| Rule when both are due | Fault |
|---|---|
| Do the earlier, and move the other | An issuer that keeps failing has a retry due every 15 minutes, which is always the earlier. A dozing phone would never check in |
| Take turns | A phone that is woken once a night loses half of its check-ins, although on 15 days of 16 the fetch makes no request |
| **Fetch first. If the issuer was asked, move the check-in, and fetch nothing more until it is done** | Chosen |

The timetable has no I/O, so its tests live 320 days of each kind of phone: punctual, woken nightly, dozing beside a failing issuer, and offline for two days in four.
In none does a server see the two tasks within 15 minutes of each other.

Writing it showed a fault in the old manual. It said to retry a check-in that lacks a token every 15 minutes, so that upload would always have come just after the fetch.
The daily work waits for the next day instead. It also downloads the model from the offer that the check-in has just verified, where the manual had the app fetch a second view.

## HTTPS

| Option | Verdict |
|---|---|
| rustls inside the library, once for all languages | Not built. The library was over its size already, and apps would lose the system's proxies and certificate authorities |
| `HttpsURLConnection`, which needs no dependency | It obeys the app's global cookie store and cache, and a connection cannot opt out. A server could mark a phone in any app that has set one |
| `java.net.http` | Android lacks it |
| **OkHttp for Kotlin, and `http.client` for Python** | Chosen. Neither keeps cookies unless asked |

The JVM resumes TLS sessions by default, so each socket gets a TLS context of its own. A test's server sets a cookie and issues tickets, and checks that neither comes back.
The requests of one check-in share a connection, because handshakes are much of what a check-in costs the servers. We compile and test against Debian's OkHttp 3.13 only.

## When a run is shared, and when a task is busy

- An app that is run when it asks, or twice a day, has a spare run for the fetch. If it has had none for two days, and its token will end within a week or two more runs, the two **share a run**: the fetch leaves from another thread, at a random moment within `spareSeconds`, and neither waits for the other. No upload is sent in two shared runs. A run in which every request says `NotSent` counts as none.
- `spareSeconds` is 20 by default and at least, and the fetch leaves at least six seconds before a deadline. The day's first check-in also spends them on retries.
- While the phone has a token, `fetchTokens` says `busy` just after the daily work's check-in, or if it would put that off for a second day, or after three days without a run.
- It tries the addresses in a random order until one takes a connection, and last those that have failed in the past ten minutes.
