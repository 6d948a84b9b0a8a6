# RC51: the audit called a lagging front a rollback

**Found by** an independent test of `63cddcec`, in 3 of 26 audits of a drawn run.

**How it showed.** One front of two was cut off from the ledger. An auditor who had read the other got `FAILED rollback` from it, and so did `tally audit release` for a genuine release. `--follow` ended there.

**The cause.** Any checkpoint shorter than the remembered one was a rollback, though an old checkpoint shows only that its server is behind.

**The fix.** A shorter checkpoint whose witnessed time is no later than the remembered one's is `withheld`, the finding that the manual gives for a front that is cut off. `--follow` reports it and goes on.
`audit release` gives no verdict, since the release is not at fault. A shorter log that was cosigned later is still a `rollback`.

The first attempt changed nothing: it looked for the time in `Signed::note`, which has no cosignatures.
Giving no verdict in a plain audit too was considered and left: an operator who hides entries from an auditor would then fail no audit.

**Cost.** Scripts that look for the code `rollback` must look for `withheld` too. The exit status of `tally audit` is the same.

**Tests.** `auditing::forged_files_a_rollback_and_false_entries_are_caught` and `an_outsider_accounts_for_budgets_and_checks_a_release` both failed without the fix.
The first had expected `rollback` for a replayed checkpoint. `a_witnessed_fork_is_caught_and_its_evidence_holds_offline` still demands it of a log that really went back.
