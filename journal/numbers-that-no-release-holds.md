# Numbers that no release holds

Some numbers are marked, and are still off. A mark is enough only if the right number cannot be had. A reader is sure to have two things: the job's releases and those of `coverage`. If two fleets with different true numbers give the same of both, no reader can be right about both.
`losses::two_fleets_with_different_truths_give_the_same_releases` plays the first five pairs below, with whole phones and real aggregators, and compares the releases.

| Id | Two fleets that give the same | Why phones cannot send more to that job | The job that has the right number |
|---|---|---|---|
| H1, [KD16](bugs/h21-rates-read-high-after-an-outage.md) | After a day's outage, phones with a warning on each day, and phones with two on the second | Its logged question has no date, and its cap is for one upload however long that covers | One by `event_date` |
| KD13 | Phones with 3 warnings and with 30, under a bound of 3 | Its logged noise hides only that bound. A phone that holds back has spent its epsilon (P2) | One with the default options |
| [AN16](bugs/an16-a-test-of-a-domain-lost-most-phones.md) | Phones that name no domains, with one warning and with two | They have kept no domain. With NULL for it, a rate would divide some phones' events by all phones' | One without the domain |
| [AN2](bugs/an2-an11-unlisted-was-missing-or-false.md), KD31, JN28 | Phones with one row of a new value, and with two | Its cohorts are in the log, and phones check them there | A new one, or a `ROLLUP` for the total |
| [AN25](bugs/an25-older-apps-was-dropped-when-it-mattered.md) | Old apps that were given a score of 4, and of 10, where their schema has 5 to 9 | They did not record what their schema does not declare | None, until they are updated |
| K4 | A new or wiped installation with any events, and one with none | An earlier installation may have spent the job's budget, and it has less noise than the worst case (P2) | One with the default noise |

Each loss stays open, with a `known_issue_` test.

**What a second reading found.** This page had said that such fleets send the same to *every* job, which the last column refutes. It had listed [AP8](bugs/ap8-wiped-phones-in-a-long-job.md) beside K4, but that argument holds only for jobs with less noise, and AP8 is fixed.

A rate for each phone-day also reads high if apps run only when they have a network. A day without one, and without an event, leaves no trace, just as a day on which the phone was off.
