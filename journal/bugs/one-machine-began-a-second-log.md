# A deployment on one machine began a second log, and an endorser did not follow a move

**Found by** an independent test of `7b0cf15e`, which followed the manual.

| How it showed | Cause | Fix |
|---|---|---|
| Restored without `data/`, as the manual advised, a deployment on one machine said "Ready". Phones and auditors who knew its first log refused the second | All four witnesses forgot together with the ledger, which looks just like a first start | `tally up` notes in `admin/` that there is a log. If it finds that note, and no witness, keeper or ledger has data, it refuses |
| After the only front had moved, `tally endorse renew --every` dialled the old address for ever, though it had the new `public/` | It read that folder once | It reads it again after each failure |

The note cannot be in `data/`, and is written only once there is data, so a first start that fails can be repeated. A backup from before the first start lacks it.
Our first fix checked only a start of the whole, and a later test (FF5) found that one witness, started alone, then passed for a memory of the log. So that start is checked too.
`tally run`, as under systemd, does not look at the note. The endorser does not start afresh at every turn, since it would fetch the whole log each time.

**Cost.** To wipe a trial deployment, make a new one. After a failure an endorser fetches the log again.

**Tests.** `a_deployment_on_one_machine_that_has_lost_its_data_begins_no_second_log` and `an_endorser_that_keeps_renewing_follows_a_front_that_has_moved`.
