# N4e: a front that was behind retired a name, and a job of that name went on

**How it showed.** One front was paused, a successor of a job was created through another, and the name was then retired through the first. The answer was 200, and the successor went on and renewed itself. That happened to 14 of 16 names. Found by an independent tester of the clients.

**Cause.** A front turned the name into ids from its own copy of the log, however old, and amended the directory with no condition. The same had two more effects. A term that the planner logged just before the retirement was missed, and went on renewing. And a front that was behind answered 200 to the creation of a job that had been logged and retired meanwhile.

**Fix.** Before it retires or creates a job, or publishes a model, a front asks the ledger for its newest witnessed checkpoint and its directory. The new route, `GET /v1/latest`, answers only after a read barrier. The front waits until its copy has got that far. After a retirement it does so again, and retires any further term that was logged meanwhile. The ledger takes no renewal of a retired job, so this ends.

**Tests.** `a_front_that_is_behind_retires_every_job_of_a_name`, `a_term_that_is_logged_just_before_a_retirement_is_retired_too` and `a_front_that_is_behind_does_not_say_that_it_has_created_a_retired_job`, in `front`. All failed without the fix.

**Cost.** The ledger has one more route, so update it before the fronts. Creating takes one more round trip to it, and retiring two. A front that cannot catch up within 20 seconds answers 503 and retires nothing. A 503 can also come after the retirement was made, while it awaits the witnesses. That includes the time in which a ledger has yet to check its log against the witnesses.

## The attempt to break it

An independent tester retired 84 names through a front that had been paused while their successors were created, with a ledger replica paused, the ledger restarted, or witnesses paused. No name went on. With two witnesses paused the answer was 503, and the names were retired all the same.
