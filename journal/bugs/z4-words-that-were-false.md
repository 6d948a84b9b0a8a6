# Z4: words that were false

Found by the independent review of `998b8ca`.

## H19, N13 and N14: the console and the plan

| Id | It said | In fact | It now says |
|---|---|---|---|
| H19 | "A band holds the true value 95 times in 100" | The band covers what phones sent, after bounds and meters | What the band leaves out |
| H19 | A sum of `uploads` is "phones" | A phone counts once for each cohort and day | "Uploads", and what one is |
| N13 | A plan for any table assumes the guesses about warnings | It uses that table's own `expect` | The guess that it used |
| N14 | A renewing job costs its epsilon "over the job's life" | That is for each term, and terms never end | "In each term of 28 days", on the command line and in the console |

Each sentence was written for the first job that needed it. `a_plan_names_the_guesses_that_it_uses_and_says_that_each_term_costs_again` tests the plan's, and
`tools/browser/large.test.js` and `demo.test.js` the console's. A plan has three more fields: `share_with_rows`, `rows_each` and `phone.renews`.

## V10, E8 and O21: the README, the threat model and the runbook

| Id | It said | In fact, and as it now says |
|---|---|---|
| V10 | An upload is acknowledged by "the receipt" | `closed` and `refused` are receipts too. Only `saved` acknowledges |
| E8 | Every chip is in the ledger, so a bad one acts "in public view" | Peers demand signed endorsements, but not that they are logged |
| O21 | An aggregator with the wrong build sets its data aside | It refuses to start |

The code was right, so only the words changed. They have no test.

## The attempt to break it

By reading only, the console's new words for H19 and the plan's fields for N13 and N14 match what the code does.
With the plan made to print the guess about warnings again (N13), its test failed on "2% record scam reports".
