# Rollouts, and a verdict that may be read daily

## The problem
A logged model went to every phone at once. Engineers compared versions with `GROUP BY model_version`, which sets early updaters against late ones. And they read a 95% interval every day: with 27 readings, that names a false winner in 27% of trials in which noise dominates.

A first version, in `6e780f4e`, judged one rate from raw totals, with an estimator of its own. It knew nothing of a release's marks, took no guard, and needed a publisher. A model that is overruled less because it misses scams would have won.

## A rollout is ordinary jobs
That gives it budgets, a team, readers, signed releases and a place in the public log, and changes nothing in the enclave. Widening is an [amendment](teams.md), and a rollback is one retirement of all its jobs.

| Where guards go | Verdict |
|---|---|
| More counters in the one job | A job reads one table, and missed scams are in another than overruled warnings |
| One job with a question for each table | Not built. The phone's cursors, its bound on work, and every test of what a job needs from a schema assume one table |
| **A job for each text of SQL, and a stage on `check_ins` that names them** | Chosen. Each is compiled, admitted, measured and marked as any job is |

Several entries cannot be logged at once. So the rates' jobs name only the candidate, and come first: alone they are answered by nobody. Only the stage gives phones a model. All are admitted together before any is logged.

| How a candidate stays out of offers | Verdict |
|---|---|
| A marker among its files | Promotion would log a second model of one version, which the auditor takes for a fault |
| Logging the stage before the model | A rollback and a promotion would look alike |
| **A set in the configuration** | Chosen. The id is added before the model is logged, so it is never on offer by accident |

## The phone
The arm is a hash of a secret seed and the candidate's id. So stages nest, and the operator cannot draw again without logging another model. The candidate travels as an [attachment](letting-the-protocol-grow.md), which released SDKs download too.

We first meant to write the arm into each row. Remembering the hour of joining does the same, and leaves the state's format alone. It costs each stage its first day.
Rows count by assignment: a phone that could not download the candidate stays in its arm, and dilutes the difference. One that cannot store its arm is in neither, and still checks in. The first version failed that check-in.

## The verdict
Each rate is per phone, and is read from the sum of its releases. That sum allows for the same phones being in an arm on every day, all with fixed habits, so chance does not shrink with more days, and only noise does.
The first version measured how often phones return, from the meter, to do better. That took a counter, an estimator and a use of the meter of its own, and the aims are met without them.

| Boundary | Standard deviations after 6 days | Verdict |
|---|---|---|
| Robbins's normal mixture, at 3% | 3.23 | It holds for ever, which a stage of 28 days does not need |
| Bonferroni's, at 2.3% over 27 readings | 3.34 | Readings overlap, so it wastes power |
| **Pocock's** | 2.99 | Chosen. It is one factor on the sum's own interval |

By numerical integration, a random walk passes 2.99 either way within 27 steps in 2.33% of trials, and 3.35 one way in 0.38%. So an aim and three guards err in at most 3.5%, and less where chance outweighs noise. An arm's size may miss its share by five standard deviations on a day.

Lacking hours or phones does not keep a verdict back, since both arms lack them alike, and the verdict states the mark. A day on which one arm was withheld is left out of both. `better` waits for every guard of its day, and `worse` for nothing.

The first version never rolled back by itself, since fake accounts can move a rate. We now take that risk: a false stop costs a restart, and a missed one costs users.

## Results
`lib/results/tests/reading/trials.rs` counts each kind of day with the phones' code, draws phones in classes, adds the aggregators' noise, and calls the front's verdict. In *even*, 2% of phones have events each day. With *habits*, all of a user's rows are hits or none is. In *returning*, they have habits, and a fiftieth of the fleet makes up half of each day's phones.

Each figure is of 1,000 trials, with epsilon 1 for each of four rates, and an aim of 15%. Days count the first, which has no rows.

| Phones, and the candidate's share | Equal models, any verdict in 28 days: even | returning |
|---|---|---|
| 40 million, 1% | 0.4% | 0.3% |
| 40 million, 10% | 0.2% | 0.7% |
| 40 million, 50% | 0.4% | 0.5% |
| 60,000, 50% | 1.3% | 1.1% |

| Half a point on a tenth of 40 million, within 7 days | Found better | Found worse |
|---|---|---|
| Even | 98.6% | 97.2% |
| Habits | 98.0% | 97.4% |
| Returning | 92.4% | 92.5% |

The first version found 97.5% in the even fleet and 88.6% in the returning one, by its own simulation, which did not run the phones' code. So its count of returns bought nothing that rates per phone do not.
On 1% of the returning fleet, a guard that was five points worse stopped all 1,000 trials within three days.

Our first guard in the demo was the share of warnings overruled. The two models are about equal in that, so one demo in some hundreds could have stopped by chance. It now guards the share of phones that are warned.
