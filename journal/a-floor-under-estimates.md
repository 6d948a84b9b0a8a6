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
We first kept this one, as a limit. A question tested a column only against constants. Finitely many of those leave one unbounded interval at each end, and two values in it pass the same tests, whichever is greater. So no question that phones in the field can read compares them.

| Way out | Why we turned it down |
|---|---|
| A new expression that compares two columns | Every phone in the field would skip a job that it answers rightly today, since those SDKs keep no value beyond its range |
| That expression in the job's notes, which old phones ignore | Phones would count by something other than the question, which is what auditors read and what consent to domains is checked against |
| NULL where the table cannot tell | The row is then missing from both `a > b` and `a <= b`, which is no more right |
| Refuse the comparison | The form that a refusal could name, `a - b > 0`, takes both nearer ends. It is wrong even when one column is in range, where the table was right |

**New jobs now take the first way,** since that objection had lapsed: rolls measure who skips a job, and rates per phone already need the same edition. The question gains `less`, which the compiler uses where a comparison sees a declared integer as it is, and its other side also depends on the row. `=` is two of them. It needs no table, so `ms > timeout` is accepted however large the ranges are.
Earlier SDKs skip such a job, and its releases say what share answered. They still answer `a - b > 0`.

What must still be a table, such as `IS DISTINCT FROM` or a comparison inside `ABS`, is refused unless the table has a step at every number that matters. That also covers two cases that were wrong with one column: over 15 constants beyond an end, and a table too large to be widened.
A logged job keeps its table and its note, and creating it again finds it. The test against SQLite used to put only one small column of a row beyond its range. It now puts any of them there.
