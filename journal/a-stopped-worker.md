# One stopped run upset Android's timetable for good

## The problem
The guide's worker appended its successor to a chain of unique work. When Android stops a worker, as it does if the network is lost, the thread finishes and the request also runs again. So two successors were appended, and from then on each run waited for the delay that an earlier run had asked for.
A model of that queue, driving the real SDK, tried a check-in on 56 of 56 days with no stopped run, 95 of 112 with one, and 88 of 112 with three. Nothing was run on Android.

## The options
Only the first and the last were run.

| Option | Verdict |
|---|---|
| Append, as before | In `work_queue` of `sdk`, a phone uploads on 56, 49 and 49 of 56 days, with no, one and three stopped runs |
| Append unless `isStopped` | The stop can come between that test and the return. A chain that is too long stays so |
| The SDK never asks to wait over a day | No order of such delays skips a day. But half of all days need an idle run, and if the system puts that off past midnight it checks in, which crowds the fleet into the first hour |
| The SDK notices that runs come at other times than it asked | It cannot tell that from a phone that dozes. [Such guesses](a-timetable-that-guesses-nothing.md) have failed three times |
| **Replace** | Chosen. 56 of 56 in all three cases, whether the stopped thread ends before its request's second run or after it. It also shortens a chain that an earlier app left |

We had chosen to append because replacing cancels the running worker. That does no harm when it is the worker's last act.

The timetable was not at fault, and has not changed: any run does what is owed, and says rightly when the next should be. The test reads the policy from the guide, so that the two cannot differ.
