# H9, K12: a stale view fitted two budgets into 26 days

Found by the independent review of `998b8ca`.

**How it showed.** An operator showed a phone a view that was 35 hours old, and an honest one 25.6 days later. The two uploads cost epsilon 5.75,
where P2 allows 4.

**Cause.** The meter dated each charge by the view's witnessed day, so a stale view made the charge two days older than it was.

**Fix.** For the limit on all jobs together, a charge is dated by the later of the witnessed day and the phone's own, and is forgotten by the
earlier. So the limit holds for any clock that runs at the right speed, even if it is set wrongly. The silence after an opt-out is counted in
the same way. A long job's pace, which is no promise, still goes by witnessed days.

**Test.** `a_stale_view_does_not_fit_two_budgets_into_28_days`, in the phone's `metering`, with a right clock, a slow one and an opt-out.

**Cost.** None while the two days agree. Otherwise a phone that is at its limit waits up to two days longer.

## The attempt to break it

By reading, with views from fresh to 36 hours old, an opt-out between two charges, and a clock that is wrong but steady. No order forgets a charge early.
