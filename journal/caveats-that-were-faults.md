# Which of 0.1's caveats were faults

Version 0.1's manual had a note for each of these. We tried them under default settings, and held that a note is no fix.

| The note | What became of it |
|---|---|
| A margin covers only the noise | Fixed: [right answers by default](right-answers-by-default.md) |
| Sealed warnings count only if they arrive within the hour | Fixed by [carrying](carrying-forward.md), but for [S11](bugs/s11-no-verdict-after-the-key.md) |
| A phone that waits over midnight skips a day | Fixed there, and by [shared runs](bugs/s10-one-run-a-day.md) |
| An action has no effect once its warning is sent | Fixed there for three hours, except in jobs that read `hours_ago` |
| A phone that waits for a token is missing | Fixed for a reinstall by [the recovery secret](the-recovery-secret.md). A new handset still waits, and keeps its events: a second token would let one account count twice |
| A model's hidden files become public | Fixed: they are left out |
| A new phone takes part | Fixed: [consent first](consent-and-formats.md) |
| A link's host must be in ASCII | [Fixed](carrying-forward.md#domains) |
| A phone keeps 1,000 events of a table | Fixed for equal events. Beyond 1,000 different ones it reports `STORE_FULL`. That is no fault: P7 needs a bound, and a job takes at most 64 cohorts of a phone |
| Links between servers are plain HTTP | **Still a fault** |
| One busy day marks all later ones (H1j) | A fault, of guessing outages from the number of uploads. It ends with that guess |
| `older_apps` is set whether or not the schema has changed | No number is wrong, and [each narrower rule](bugs/h12h-a-cohort-lacked-old-apps.md) left a short count unmarked. It still says too little: a job does not know the age of its columns |
| A running job keeps its values | No fault: its cohorts are part of what phones verified. Its releases say `outgrown` once the schema has more. But `tally model publish` still gives no warning of a version beyond the schema's range |
| A token is a pseudonym for 16 days | [No fault](the-recovery-secret.md#what-it-costs) |
| Outages that count as grace lose no acknowledged upload | Fixed by [probes](probes.md) |
| Without `time`, all of a file's rows are in one release | Fixed: [such a file is refused if it has dates](reading-event-files.md) |

We also ran the SDK's nine first cases again, in Python against a default deployment: no consent, a late action, report and block, a reinstall, an opt-out's requests, odd links, a fork, and comments in two public files. Each now does as it should.
