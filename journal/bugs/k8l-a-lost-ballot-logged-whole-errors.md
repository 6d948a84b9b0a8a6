# K8l: a ballot that found no quorum logged the witnesses' whole errors

**How it showed.** Two witnesses refused to promise a ballot, each with an error of 60 kB, and the ledger's leader logged both whole. By reading, one liar would do while another witness is down.

**Cause.** K8k's fix cut the errors of a round, but not those of the ballot before it.

**Fix.** The message about a missing quorum quotes at most 300 characters of each witness, wherever they came from. The status shows the same message.

**Test.** `issuing::a_ledger_that_wins_no_ballot_logs_only_the_start_of_each_witnesss_complaint`, in `commands`. Without the fix, it found a line of 120,165 bytes.

**Cost.** The rest of a long error is not shown. A witness that kept changing its words still added a short line at each try: that was [K8m](k8m-changing-complaints-filled-the-ledgers-log.md).

## The attempt to break it

It found no fault. Its test and K8k's were run again. By reading, the cut counts characters, so it cannot split one, and a quotation has at most 1,200 bytes. The names come from the ledger's own list of witnesses, so a liar cannot add quotations.
