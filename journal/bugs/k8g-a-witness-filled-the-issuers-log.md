# K8g: one witness could fill the issuer's log

**How it showed.** A witness took every other page of the register, and refused the rest with an error of 500 kB. After five refusals the issuer's log had 2.5 MB.
Under load that can happen ten times a second, with 1 MiB each. An issuer whose disk is full stops.

**Cause.** The issuer logged a keeper's whole error each time that it went from working to failing. A witness, which may be another party's, chooses both the words and how often.

**Fix.** The issuer warns of each keeper at most once a minute, and quotes 300 characters.

**Test.** `issuing::a_witness_that_keeps_failing_cannot_fill_the_issuers_log` in `commands` failed without the fix, and passes with it.

**Cost.** A second failure within a minute is not logged.

## The attempt to break it

Its test was run again, and passed. The ledger also logged a witness's whole error. That is [K8k](k8k-a-witness-could-fill-the-ledgers-log.md), which was run and is fixed.

By reading, no other line of the issuer's log quotes a witness. The minute starts again when the issuer takes its register back, but only the ledger's replicas can cause that.
