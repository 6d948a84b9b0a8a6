# Stopping a run

**The problem.** iOS gives a background task about 30 seconds, and Android stops a job when its network goes. One request could take 30 seconds, and a task ten minutes.
A kill lost nothing, but systems run an app less often if they have to kill it.

| Option | | |
|---|---|---|
| Check a flag between requests | A silent server still holds the run for 30 seconds | Not built |
| Give `Https` a `cancel` method, or `Request` a timeout | It breaks every app's own `Https`, or is ignored by it, and must be written once for each language | Not built |
| **Make each request on a thread that a stop leaves behind** | It works with any `Https`. The request may go on for its usual time, and its answer is dropped | Chosen |

A run with neither a deadline nor a `Cancellation` makes its requests on the caller's thread, as before.
From Python, against a server that never answers, a deadline of 4 s ended one run after 4.6 s, and a cancellation at 3 s ended another after 3.3 s.

**A stop is not a failed request.** The first design had every request fail after a stop, and let the check-in run to its end. Reading the state machine showed two faults in that.
A phone that had just read its view would seal an upload which could not leave, and pay for it. And a phone gives up an upload when no proof of its verdict has come on two days,
so two stops would lose its events. A stop therefore abandons the exchange, as a kill does, unless an upload or a token is out. Those the phone must hear about: an upload that is known never to have left can be carried.

**The deadline and the fetch of a shared run.** The fetch was put off by up to the spare seconds, whatever the deadline. By arithmetic, with 300 spare seconds and a deadline of 30, nine fetches in ten never left,
and three in four such phones missed all three chances. It now leaves at least six seconds before the deadline, or within the first quarter of a run too short for that.
That costs cover: on iOS the fetch falls within about 16 seconds, and not 20. To send it at the deadline instead would have told the issuer exactly when the run began.

**In a browser, the first version missed one wait**: that for the app's credential. A sign-in that hung kept the Web Lock, so no tab could save an opt-out. It now ends with the run, or after 30 seconds.

**Timing (P7).** A fixed time is never cut short, so a stop takes effect after the present step. A `flush` from within a request is recognised by its thread,
so the request's thread is registered before it is given its request. Otherwise that flush would wait 20 seconds if a row was waiting, and none if not.

**Not built.** A model's download resumes only by whole files. Resuming within one needs ranges at the relay, and an offset would mark the phone.
