# A floor under estimates, and two more wrong numbers

These three were left from [the second search](looking-for-wrong-numbers.md).

## AN101. An estimate under its own narrow total
An unlucky wide total could draw a count's estimate under the lower end of its narrow total, where no truth can be. We had feared that a floor would bias estimates, and had not measured it.

This is the hardest case for a floor: one cohort whose phones each have one event, so that the truth is the narrow total's. Each cell has the bias and the root mean square error of 20,000 releases at epsilon 1.

| Floor | 1,000 phones | 5,730 | 30,000 |
|---|---|---|---|
| At the narrow total | 7.9%; 38% | 8.0%; 15% | 2.0%; 3.6% |
| **At its lower end** | 2.1%; 37% | 4.4%; 15% | 1.2%; 3.7% |

We built the first one first, since it has about the least error. It broke three tests. In one, a rate for each 1,000 phone-days held 93.4% of the time, where the second floor gives 94.2%: that interval takes the distance from an estimate to its lower end for noise, and the floor had made more of it bias.
Sums are estimated afresh from totals, so neither floor adds up in them.

## AN100. A region that coverage does not list
Such a region was given the fleet's share that answered. But its check-ins are in coverage's total and in none of its rows, so the check-ins of all unlisted regions are known together, and the roll says how many of them answered.

| | Now |
|---|---|
| Its estimate | The share of all unlisted regions together |
| Its lower end | All of their absent are its own, or all of the fleet's if that is measured better |
| Its upper end | Its own share, if it is the only unlisted one. Otherwise 1 |
| Its mark | By its own share, or because its estimate is under a marked fleet's lower end |
| If the roll withholds it too | Nothing shows that any answered, so its counts are lower bounds |

The noise of every listed region is in that difference, so with 40 regions a new one needs some thousands of phones for a narrow share (reckoned).

## AN96. Two columns beyond their ranges
This one stays, as a limit. A question tests a column only against constants. Finitely many of those leave one unbounded interval at each end, and two values in it pass the same tests, whichever is greater. So no question that phones in the field can read compares them.

| Way out | Why not |
|---|---|
| A new expression that compares two columns | Every phone in the field would skip a job that it answers rightly today, since those SDKs keep no value beyond its range |
| That expression in the job's notes, which old phones ignore | Phones would count by something other than the question, which is what auditors read and what consent to domains is checked against |
| NULL where the table cannot tell | The row is then missing from both `a > b` and `a <= b`, which is no more right |
