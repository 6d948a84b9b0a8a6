# T5, R9: the simulator did not always repeat

Found by the independent review of `998b8ca`.

**How it showed.** About one simulated deployment in 60 gave different fingerprints for one seed: seed 9999 gave three in eight plays.
With random addresses turned off it gave one. `make test` plays some seeds twice, so it could fail at random.

**Cause.** `replica` used the locks of `parking_lot`. They keep their waiters in one table, by a hash of the lock's address, and each bucket
decides by a timer and random numbers of its own whether an unlock is fair. Linux places the heap at random, so the order of threads changed from play to play.

**Fix.** `replica` uses the standard library's locks, through `locks.rs`, which ignores poisoning as `parking_lot` does. No server links `parking_lot` now.

**Test.** `the_simulator_links_no_lock_whose_fairness_depends_on_addresses`, in the simulator's `seeds`. Which seeds differ depends on the build, so the test looks for the
cause. `whole_deployments_keep_their_promises_and_repeat_exactly` looks for the effect.

**Cost.** None is known.

## The attempt to break it

On a busy machine, 40 new seeds of `replicas` were each played twice, and repeated exactly. So did 200 whole deployments, seeds 20,001 to 20,200, with addresses randomised as usual.
