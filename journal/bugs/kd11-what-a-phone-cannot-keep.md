# KD11, KD12 and others: what a phone cannot keep or know

These came from a reading of the documents and the journal of `0a02a54c`. Each open one is now shown by a `known_issue_` test in `phone` or `sdk`. Unless a row says otherwise, no fix was built. [Below](#why-four-of-them-have-no-fix) is why four of them can have none.

| Id | What happens | Why it is open |
|---|---|---|
| KD12, JN22 | A new handset has no token for up to 31 days. It keeps its events, which only jobs by `event_date` then lose | The issuer cannot tell it from a second device that is in use, nor revoke a blind token, so a second token would break the limit of one upload a day. Moving the secret needs a place that both handsets read and the operator cannot, and then both could spend it (JN31). Shorter runs shorten the wait |
| KD11, JN21 | Rows beyond 1,000 different ones, or 256 KiB, are dropped with `STORE_FULL` | The file's size and the time to count must not follow from the rows (P7), so there is some bound. A higher one slows every phone |
| JN18 | A phone uploads before 03:00, and then not for a week. Jobs by `event_date` that read actions lack the day before | It cannot know that it will be away. To send that day unfinished would change logged jobs for every phone, and they have no eighth day |
| JN19 | An app that is launched only to record covers no quiet day | We thought such a day was like one on which the phone was off. [It is not](jn19-days-without-a-launch.md) |
| JN31 | Two devices with copies of one vault spend one token twice | Each sees just what it would see alone |
| H16 | A clock that is set between an event and the check-in shifts its age | No other clock outlasts a restart of the phone |
| K4f | Where files have neither a time of creation nor reserved space, a change of mode passes for a restore | We thought that the time of last change of a file was all that no copy keeps. [A link has one too, and no mode](k4f-a-change-of-mode.md) |
| KD25 | A run may last ten minutes, and a file's download that is cut off begins again | A kill loses no event. We tried a deadline (`TRY=deadline` in commit `2b082bb4`). With 25 s for each request, a phone then uploaded on 0 days of 5, where it does on all. Ranges of a blob are possible, and we had no time |

Three that were listed with these are no bugs.

- **H8c.** A value that an app's schema lacks is NULL, and counts as it would in SQL. The phone has no other value that it may send. The app is told, in `recordingErrors()`. Once the schema has the value, older jobs are marked as outgrown, and newer ones for older apps.
- **H14b.** Two selected counts share the job's bound on cohorts. Both are then bounded counts, which is what the job asked for, and they have the caveat `bounded`.
- **JN23.** A slot that closes during an outage that probes missed refuses the late uploads, and phones carry their events. `a_late_verdict_decides_` in `phone` shows that. Grace is promised only for outages that probes meet. Apps of 0.1 carry nothing.

## Why four of them have no fix
Each has two histories that look the same to whoever must decide, and that need different answers.

| Id | One history | The other | Who sees them alike |
|---|---|---|---|
| KD12, JN22 | The old handset fetched this run's token, and was lost. The new one asks, and should get a token | The old handset is still in use. A second one asks, and must get none, or the account uploads twice a day | The issuer, which gets the same two requests with the same credential. Uploads cannot tell it that the first token is idle, since a blind token leads to no account |
| JN31 | An app is deleted, and installed again. Its vault gives it the token, and it must upload tomorrow | The app's own `Vault` has copied those bytes to a second device, and the first goes on. The second must not upload | The second installation, which has an empty folder, the same bytes from its vault, and the same answers from the issuer and the front |
| H16 | The clock is right. An event is recorded at 15:00, and the phone is switched off. It starts at 16:00, and checks in. The event is an hour old | The clock is five hours fast, so that event was at 10:00. The phone is switched off, and gets the right time as it starts at 16:00. The event is six hours old | The phone, which has the same files, the same clock, and the same time since it started |
| KD11, JN21 | The phone records some set of different rows | It records another set, which leaves the same file | The phone. A file of `n` bits has 2^`n` states, and there are more sets of rows than that, so two share one. A job that the phone first sees at its check-in can count just the row in which they differ |

P7 is what fixes `n`: a file that grew with the rows would fail first on a disk that the operator had filled. So the bound can be moved, and not removed.

These would each narrow a case, and we built none of them.

| Id | Option | Why not |
|---|---|---|
| KD12 | The old handset hands its secret over, and stops | It needs both handsets and a channel between them, which is the app's, and does nothing for one that is lost |
| JN31 | Bind the vault to a name of the device | The three vaults that ship do so. For an app's own, the SDK has only names such as `/etc/machine-id`, which a clone copies and a new container changes. The second would cost an honest reinstall its token |
| H16 | Correct ages by the time since the device started | It ends at a restart. And a virtual machine that was paused for five hours looks like one whose clock was set forward by five, so it would make right ages wrong. Only a clock that is set back, with no restart, can be known |
