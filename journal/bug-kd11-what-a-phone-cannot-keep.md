# KD11, KD12 and others: what a phone cannot keep or know

These came from a reading of the documents and the journal of `0a02a54c`. Each open one is now shown by a `known_issue_` test in `phone` or `sdk`. Unless a row says otherwise, no fix was built, so its reason is argument.

| Id | What happens | Why it is open |
|---|---|---|
| KD12, JN22 | A new handset has no token for up to 31 days. It keeps its events, which only jobs by `event_date` then lose | The issuer cannot tell it from a second device that is in use, nor revoke a blind token, so a second token would break the limit of one upload a day. Moving the secret needs a place that both handsets read and the operator cannot, and then both could spend it (JN31). Shorter runs shorten the wait |
| KD11, JN21 | Rows beyond 1,000 different ones, or 256 KiB, are dropped with `STORE_FULL` | The file's size and the time to count must not follow from the rows (P7), so there is some bound. A higher one slows every phone |
| JN18 | A phone uploads before 03:00, and then not for a week. Jobs by `event_date` that read actions lack the day before | It cannot know that it will be away. To send that day unfinished would change logged jobs for every phone, and they have no eighth day |
| JN19 | An app that is launched only to record covers no quiet day | We thought such a day was like one on which the phone was off. [It is not](bug-jn19-days-without-a-launch.md) |
| JN31 | Two devices with copies of one vault spend one token twice | Each sees just what it would see alone |
| H16 | A clock that is set between an event and the check-in shifts its age | No other clock outlasts a restart of the phone |
| K4f | Where files have neither a time of creation nor reserved space, a change of mode passes for a restore | The time of last change is then all that no copy keeps. To ignore it would give a second budget |
| KD25 | A run may last ten minutes, and a file's download that is cut off begins again | A kill loses no event. We tried a deadline (`TRY=deadline` in commit `2b082bb4`). With 25 s for each request, a phone then uploaded on 0 days of 5, where it does on all. Ranges of a blob are possible, and we had no time |

Three that were listed with these are no bugs.

- **H8c.** A value that an app's schema lacks is NULL, and counts as it would in SQL. The phone has no other value that it may send. The app is told, in `recordingErrors()`. Once the schema has the value, older jobs are marked as outgrown, and newer ones for older apps.
- **H14b.** Two selected counts share the job's bound on cohorts. Both are then bounded counts, which is what the job asked for, and they have the caveat `bounded`.
- **JN23.** A slot that closes during an outage that probes missed refuses the late uploads, and phones carry their events. `a_late_verdict_decides_` in `phone` shows that. Grace is promised only for outages that probes meet. Apps of 0.1 carry nothing.
