# K8k: a witness's whole error went into the ledger's log file

**How it showed.** A witness refused every request with an error of 60 kB, and the ledger's leader logged it whole. By reading, it did so each time that the witness went from working to failing, which can be once for each checkpoint.

**Cause.** It is that of [K8g](k8g-a-witness-filled-the-issuers-log.md), whose fix covered only the issuer.

**Fix.** The ledger keeps 300 characters of a witness's error, for its log file and for its status. A witness that keeps changing between working and failing still adds two short lines for each checkpoint.

**Test.** `issuing::a_ledger_logs_only_the_start_of_a_witnesss_complaint`, in `commands`. Without the fix, it found a line of 60,115 bytes.

**Cost.** The rest of a long error is not shown.

## The attempt to break it

The errors of a ballot were still logged whole. That is [K8l](k8l-a-lost-ballot-logged-whole-errors.md), which was run and is fixed. This page's test was run again.
By reading, the ledger quotes a witness in only one more place, at the level `debug`.
