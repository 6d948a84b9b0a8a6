# Numbers that no release holds

Some numbers are marked, and are still off. A mark is enough only if the right number cannot be had from the releases. For each of these, two fleets with different true numbers send the very same uploads to every job, so no reader could be right about both.
The loss behind each mark stays open, with a `known_issue_` test. None of the changes in the last column was built.

| Id | Two fleets that send the same | What would prevent the loss |
|---|---|---|
| KD13 | Phones with 3 warnings and phones with 300, under a bound of 3. Or a phone that holds back, and a quiet one | The default options, which measure it. The job's author chose the bound, and a logged job keeps its meaning |
| K4, [AP8](bug-ap8-wiped-phones-in-a-long-job.md) | A new or wiped installation with any events, and one with none | Answering a job whose budget an earlier installation may have spent, against P2 |
| [AN16](bug-an16-a-test-of-a-domain-lost-most-phones.md) | The same, for a phone that names no domains | Answering with NULL for each domain. `COUNT(*)` would be whole, but a rate of domains would divide some phones' events by all phones'. A job of its own gives the plain count |
| [AN2](bug-an2-an11-unlisted-was-missing-or-false.md), KD31, JN28 | Phones with any number of rows of a new value, and phones with none | A cohort for other values in every job. `ROLLUP` has that today, and sums use it. `tally model publish` warns of a version that the schema lacks |
| [AN25](bug-an25-older-apps-was-dropped-when-it-mattered.md) | Old apps that were given a score of 4, and of 10, where their schema has 5 to 9 | Recording values that the app's schema does not declare |
| H1, [KD16](bug-h21-rates-read-high-after-an-outage.md) | After a day's outage, a phone with two warnings of yesterday, and one with two of today | `event_date`, or the phone-days of a daily job with the default options. A bounded count does not double with the time, so phone-days would make its rate too low |

A rate for each phone-day also reads high if apps run only when they have a network. A day without one, and without an event, leaves no trace, just as a day on which the phone was off.
