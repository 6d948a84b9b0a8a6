# X15: eight requests from strangers blocked all sign-ins

Found by the independent review of `998b8ca`.

**How it showed.** It was found by reading. Whoever kept eight requests to `/api/sign-in/token` in progress had everyone else refused.

**Cause.** A request that found no free turn to call the provider was refused at once.

**Fix.** Requests queue in order for one of 32 turns, for up to 20 s.

**Test.** `strangers_who_take_every_turn_again_and_again_keep_nobody_out` in `front`.

**Cost.** The provider may get 32 calls at once from a front. A flood of more than it can answer in 20 s still keeps people out, since a stranger's code cannot be told from a real one without asking it.

## The attempt to break it
Two thousand strangers at a slow provider outlast a person's 20 s in the queue. A test shows that, and it is [X15b](x15b-one-stranger-filled-the-queue-for-sign-in.md).
The route and its queue were [later removed](x15c-many-strangers-filled-the-queue-for-sign-in.md).
