# CS9, CS10, CS15, CS17 to CS20: numbers stood under another's heading, filter or link

**Found by** an independent test of `0a02a54c`, in Chromium.

**It showed** in seven ways:

| | It showed as | Fix |
|---|---|---|
| CS9 | The job's unfiltered result, under a heading that followed the filters | It has a heading of its own, below a table that follows them |
| CS10 | One platform's count for each 1,000 phone-days of the whole fleet, unsaid | The page says so wherever a row's base is the fleet's |
| CS15 | A saved link opened on another release | The link's release chooses the page |
| CS17 | Arithmetic displaced the rate, and was compared and described as if it were one | Rates come first. Arithmetic on counts is called that, and arithmetic on rates is compared as they are |
| CS18 | Two choices shared the name `warned_per_1000` | The built-in one takes another |
| CS19 | A trial called the cohorts that `HAVING` kept "the largest" | It counts only those, on the command line too |
| CS20 | One choice under Show gave two charts | The opening view is a choice of its own |

A chart also took its marks from the first model alone.

**Cause.** Each label was chosen apart from the numbers that it stood over.

**Fix.** As above.

**Test.** "every heading and control says what the numbers below it are", "equal models are not shown as different", "a link keeps its release" and "a trial does not call the cohorts that its clauses keep the largest".

**Cost.** None.
