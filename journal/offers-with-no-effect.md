# Offers that phones accept and the catalog ignores

## The problem
Phones and `Catalog` run the same `Offer::check`, but on different inputs. The catalog looks names up among the entries that
came earlier, and checks every key. A phone took any entry that was anywhere in the checkpoint, and checks one key. So an operator
could log an offer one place before its key. Phones sealed to that key, while the console called its build "not in use" and the
auditing guide called the failed entry "not a leak". The Transparency page also said "This is all of it", and was drawn from the
catalog, which by design leaves out exactly the entries that an honest operator would never log.

Reading both checks side by side gave four ways to differ:

| The catalog ignores the offer because | Can a phone know? |
|---|---|
| It names an entry that was logged after it | Yes: each proof has an index |
| A key other than the one that the phone picked is missing or bad | Only by fetching and checking every key |
| Its key was logged before with other terms | No: that would take the whole log |
| It repeats an earlier entry that had no effect then | No, for the same reason |

## Options
These were weighed on paper.

| Option | Verdict |
|---|---|
| The catalog holds an early offer until its entries arrive | It leaves phones alone, but adds a queue to measured code, and an offer's place in the log would no longer say when it took effect |
| **Phones check the order** | Chosen. It costs one stored number for each entry |
| Phones check every key | It closes the second row at the price of a view that grows with the number of groups. The last two rows stay open, so the auditor needs the same check either way |
| **The auditor plays the phone for every ignored offer** | Chosen. For each key of such an offer it makes the phone's checks, and reports `hidden-offer` with the readers if they pass |
| Report only the readers of offered keys | That is the assumption which failed. Every `key` entry counts, even one with a false quote |

The console and the auditor now print one `audit::Review` of the catalog, which remembers why it ignored each entry.

## What we saw
`a34_`, `a35_` and `the_public_record_shows_every_entry_on_which_the_audit_fails` each failed before the change. While writing the
last, we found another way to hide things: a valid job dated beyond JavaScript's calendar makes `toISOString` throw, which would
blank the whole page. The test now logs one.

## Limits
The page cannot show the audit's findings about what is served, such as a swapped blob or a fork. A front that does that would also
lie on the page.
