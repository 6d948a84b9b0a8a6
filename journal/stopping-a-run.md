# Stopping a run

**The problem.** iOS gives a background task about 30 seconds, and Android stops a job when its network goes. One request could take 30 seconds, and a task ten minutes.
A kill lost no event, but systems run an app less often if they have to kill it, and a file's download began again. A model that took longer than one run never came.

| Option | | |
|---|---|---|
| End each run at its spare seconds | [We had tried it](bugs/kd11-what-a-phone-cannot-keep.md). With 25 s for each request, a phone uploaded on 0 days of 5 | Commit `2b082bb4` |
| Check a flag between requests | A silent server still holds the run for 30 seconds | Not built |
| Give `Https` a `cancel` method, or `Request` a timeout | An app's own `Https` would ignore it, and it must be written once for each language | Not built |
| **Make each request on a thread that a stop leaves behind** | It works with any `Https`. The request may go on for its usual time, and its answer is dropped | Chosen |

The deadline is the app's to give, and has no default, because of the first row. A run with neither a deadline nor a `Cancellation` makes its requests on the caller's thread, as before.

**A stop is not a failed request.** If every request merely failed, a phone that had just read its view would seal an upload which could not leave, and pay for it.
So a stop drops the exchange, as a kill does, unless a receipt or tokens may have come. Unlike a kill, it records that an upload never left, so that is carried with no verdict.
A run that is stopped before its first request counts as one with no network: it is not the day's spare run, and uses up no last try.

**How it is tested.** A run can notice a stop only when it looks at its limit. So three tests stop a run at each look in turn, each time in a new life. The seeded lives also have runs that are stopped during a request.

**The fetch of a shared run** was put off by up to the spare seconds, whatever the deadline. By arithmetic, with 300 spare seconds and a deadline of 30, nine fetches in ten would never leave.
It now leaves at least six seconds before the deadline, or within the first quarter of a run too short for that. That costs cover: on iOS the fetch falls within about 16 seconds, and not 20.
To send it at the deadline instead would have told the issuer exactly when the run began.

**Timing (P7).** A fixed time is never cut short, so a stop takes effect after the present step.

## Resuming a download

| Option | | |
|---|---|---|
| Only by whole files | One large file never comes | Commit `6e780f4e` |
| A path for each part | A relay of an earlier release answers 404, so the phone needs a second way | Not built |
| A query, `?part=3` | An app's own `Https` may escape the question mark, and a cache that ignores queries would give a part to every phone | Not built |
| **A `Range` header** | Any server, cache or `Https` may ignore it. The whole file then comes, and its hash shows that | Chosen |

A part has 256 KiB, which takes 16 s at the least speed that a request is allowed. Each request asks for one byte more, which shows whether a part follows without the response's headers.
Only the whole file has a hash, so a damaged or forged part costs the whole download, once.

**What it gives away.** The offset is a mark. Whoever serves blobs can cut a phone off at a part of its choice, and know it again by up to eight bits. That server is the relay, which sees the address anyway, or a front if there is no relay. Nothing of it reaches a front through a relay.

**Lists of names** came later. They are fetched within the reading of an offer, which keeps nothing until all of it is checked.

| Option | | |
|---|---|---|
| Parts as steps of the phone's own state machine | It would serve browsers too. But its storage replaces whole files, so 28 MiB of lists would be written 112 times over | Not built |
| **The SDK answers the phone's request for a list from parts on its disk** | The phone is unchanged. A whole list stays until the offer is read, or two lists would each undo the other | Chosen |

The phone reports a list with the wrong hash as forged. So a resumed one that is wrong is first fetched afresh, lest a bad disk accuse an honest server.
Parts are stored only while 32 MiB more is free than a model needs. Otherwise they could take the room for the phone's own copy, and a phone that used to check in would never do so.
A browser still begins again: a page has no deadline, and its store also replaces whole files.
