# K8m: witnesses that kept changing their complaints filled the ledger's log file

**How it showed.** Two witnesses refused every ballot, each time in other words, and the ledger's leader logged ten lines in two seconds. Found by reading the code, in a review of the fix of [K8l](k8l-a-lost-ballot-logged-whole-errors.md).

**Cause.** A stall was logged whenever its words differed from the last, and the witnesses choose some of those words.

**Fix.** Each kind of stall is logged at once. Until a checkpoint is witnessed again, a change in its words is logged only after five seconds, and then at gaps that double up to ten minutes.

**Test.** `issuing::witnesses_that_keep_changing_their_complaints_do_not_fill_the_ledgers_log`, in `commands`, failed without the fix.

**Cost.** The log file can be ten minutes behind the cause of a long stall. `tally status` always has the latest.

## The attempt to break it

An independent tester kept a changing pair of witnesses down for 30 s, and the three ledger replicas logged 14 lines in all. By reading, the gaps start again with each new leader. Witnesses that choose their words were not played.
