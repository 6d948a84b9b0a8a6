# Rollouts, and a verdict that may be read daily

**The problem.** A logged model went to every phone at once. Engineers compared versions with `GROUP BY model_version`, which sets early updaters against late ones, and read a 95% interval every day, which names a false winner far more often than one time in twenty.

## A stage is a job

That gives it a budget, a team, readers, signed releases and a place in the public log, and changes nothing in the enclave. Widening is an [amendment](teams.md#amendments), and a rollback is a retirement.
The candidate travels as an [attachment](letting-the-protocol-grow.md), which every new phone proves and downloads. Relays had kept only offered models' files, and now keep attached ones too.

| How a candidate stays out of offers | Outcome |
|---|---|
| A marker among its files | Not built. Promotion would log a second model of the same version, which the ledger, the planner and the auditor all take for a fault |
| Logging the stage before the model | Not built. A rollback and a promotion would look alike |
| **A set in the configuration** | Chosen. The id is added before the model is logged, and the planner reads both from one state, so the model is never on offer by accident |

## The phone

The arm is a hash of a secret seed and the candidate's id. With the id as the salt, stages nest, and the operator cannot draw again without logging another model.
The seed has a file of its own. The recovery secret would have outlasted a reinstall, but phones from 0.1 have none, and drawing one changes how they get tokens.

We first meant to write the arm into each row. Remembering the hour of joining does the same, and leaves the state's format and sizes alone. It costs a stage its first day, also after widening.
Rows count by assignment: a phone that could not download the candidate, or whose app never loads it, stays in its arm and dilutes the difference.

Every phone sends a cell, even with no rows. So one job has both the arms' sizes and the rate. A second job for the sizes would have had to be logged, amended and retired with the first.

## The verdict

The boundary is Robbins's normal mixture: after t days, √((1 + 1/t) · ln((1 + t)/α²)) standard deviations. The narrow rate has α = 0.04, and the wide one 0.01.
The same phones return, and a user may treat all warnings alike, so the variance of sampling is multiplied by the cap and by 1 + 2R/b. Here b is the rows, and R is each row times its phone's earlier days with rows. The phone reads those days from its meter, and stores nothing new.

The narrow numerator has 33% of ρ and its denominator 6%; the wide pair 42% and 7%; `uploads` 8%; R 3%; and the constant counter 1%. These were reckoned, and no other split was simulated.
The reckoning said that the wide rate's sign is what limits power: after six days of rows, half a point has the right sign 87% of the time under a cap of 24, and 98% under 12. So the cap is 12, and harm that shows only after a phone's twelfth event of a day goes unseen.

`lib/query/tests/rollouts.rs` draws phones in classes, adds Gaussian noise with the compiled job's variances, and calls the real verdict. It does not run the phones' code. Each figure is of 1,000 trials from one seed, at epsilon 1 and a rate of 15%. Days count the first, which has no rows.
In *even*, 2% of phones are warned each day. With *habits*, a user trusts all warnings or none. In *returning*, they have habits, and a fiftieth of the fleet makes up half of each day's warned phones.

| Phones, and the candidate's share | Equal models, any verdict in 28 days: even | returning |
|---|---|---|
| 40 million, 1% | 0.5% | 0.5% |
| 40 million, 10% | 0.1% | 0% |
| 40 million, 50% | 0% | 0.1% |
| 200,000, 50% | 0.5% | 0.5% |

| On a tenth of 40 million | Found in 7 days | In 14 |
|---|---|---|
| Half a point better; worse. Even | 97.5%; 97.6% | 100%; 100% |
| The same with habits | 95.7%; 96.7% | 100%; 99.9% |
| Half a point better, returning | 88.6% | 96.7% |
| One point better, returning | 100% | 100% |

On 1% of phones, five points of harm were found by day 3 in 74.5%, and by day 4 in 95.1%. A candidate that silenced 2% of its phones was called unbalanced on the first day of every trial.
The test is cautious, since it assumes the worst of habits, and its boundary holds for ever and not only for 28 days.

A separate check found that an engineer could amend a stage into a plain job, which hid the rollout while phones still ran it, and that a version beyond the schema could be rolled out, though apps pass over it. Both are now refused.
A publisher may promote whatever the verdict, and nothing rolls back by itself: fake accounts can move a rate.
