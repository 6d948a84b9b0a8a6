# A restored entry that one witness had cosigned outranked the witnessed log

Found by simulation.

**How it showed.** Every keeper forgot, and the log went on without an entry that one witness had cosigned. Proposers that were then restored with that entry refused the witnessed log for ever.

**Cause.** A proposer that took over kept every entry of its own that any witness showed a checkpoint of.

**Fix.** It gives up such entries, if they were never published, once too many witnesses refuse its log and a quorum accepts the keepers'.

**Test.** `a_restored_entry_that_one_witness_cosigned_gives_way_once_the_others_have_gone_on_without_it`, in the ledger's `cluster`.

**Cost.** None.

**What it does not cover.** That one witness refuses the log until its operator empties its disk.
