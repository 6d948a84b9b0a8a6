# G7b: an audit called a genuine release unlogged, if the front was behind

**How it showed.** One independent tester saw it by reading, and another cut a front off from the ledger for two hours. `tally audit release` passed a release at the healthy front, and failed it at that one as `unlogged-release`.

**Cause.** It took the lack of a charge in a prefix of the log for proof that there is none, and never asked the witnesses.

**Fix.** A charge for other numbers still fails at once. Where there is no charge, it asks the witnesses and reads the log again. It fails the release only if a quorum of them is not ahead, and otherwise gives no verdict.

**Test.** `an_outsider_accounts_for_budgets_and_checks_a_release` in `commands` gained the front that is behind, which failed before the fix, and a release that has no charge at all, which must still fail. The tester's script holds with the fix.

**Cost.** An auditor who names no witnesses gets no verdict, and no longer a failure, for a release that was never charged.

## The attempt to break it

Another independent tester cut a front off from the ledger again. The audit of a genuine release passed at the healthy front, and gave no verdict at the other.
