# A timetable that guesses nothing

## The problem
The timetable stored a due time for each task, and took the day's check-in early only if it guessed that the next run would fall tomorrow. That was its third repair. Its tests woke phones at even intervals, and at uneven ones it skipped 19 and 20 check-ins of 40 (PH1).
The same stored times lost tokens (PH5, AP1), days (PH7) and uploads (DL14).

## The options
Only the last was built.

| Option | Verdict |
|---|---|
| A better guess, from more past runs | Any guess skips a day for some pattern |
| Only a late run takes the check-in | A phone that is opened at 23:00, and then only at 01:00, is not late |
| **A run does whatever is owed. Tally only asks for the next at a random moment** | Chosen. What is owed follows from the phone's state, so the file holds only counts of tries and two bars |

The cost is that the app, and not Tally, spreads the uploads. An app that ignores the time that is asked for, and runs every hour, uploads in the day's first hour. And since any run checks in, Tally cannot ask for a fetch before the day's check-in, so a fetch shows that the account's upload came at least 15 minutes earlier that day.

## One run, two tasks
| Option | Verdict |
|---|---|
| Give a run to the fetch only when the token has run out | Not built. Every such phone skips the same day, and an outage of the issuer then stops them all |
| Give a run to the fetch when 7 to 10 days are left | Built first, since it ends S10 for daily phones. One uploaded on 44 days of 47, and covered them all. But a later upload cannot add a second row of `check_ins`, so an independent test found those jobs wrong on four days in 16 (PH32). Weekly phones had to share anyway, since jobs by `event_date` have room for seven days, and one with uneven gaps lost days (PH31) |
| **Share the run when a week is left, if two days had no spare run** | Chosen. No day is skipped. The account's upload is among 20 seconds of them, as before (S10), and an issuer that refuses a daily phone gets three such runs |

Fetching earlier puts the fleet's fetches on 7 days of a run, and not 13. By arithmetic the busiest has 250 a second for 40 million phones, against 36.

## The test
`client/sdk/src/lives` drives the SDK's own calls against servers in memory. One seeded test draws the times of runs. Another also draws lost requests, kills, clock errors, missing files and changes of consent to domains.
Our first version of it took 274 s, because shared runs slept through their real spare seconds.

Reading the first version again, we found three faults that its seeds had missed. A run just after midnight did nothing, if its tokens had just become low and the last check-in still barred the fetch.
A loss was taken as reported before the download, in which the app can be killed. And a model that could not be stored was downloaded eight times a day.

The test of mishaps then failed in one run of five, when a kill fell in a shared run's thread. It now draws the SDK's moments from a seed too, and uses runs of four days, which leave the phone no due day to draw.

Two of the old timetable's tests have no successor. One demanded that an early run does not check in, which is the guess that we removed. The other kept a stored due time across formats, and none is stored.
Of the delays between retries, only the first is checked here, and the rest in `schedule`.
