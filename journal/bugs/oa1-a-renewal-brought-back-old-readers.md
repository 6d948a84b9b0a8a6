# OA1: a renewal brought back a list of readers that had been replaced

An independent test of `7b0cf15e` found it.

**How it showed.** A team scheduled a renewing job for the board, and then ran one of that name with `readers = ''`. When the ledger logged the first one's next term, the board could read both.

**The cause.** The last *logged* entry of a name spoke for it, and a term is a later copy of earlier notes.

**The fix.** A term or a lead-in that only repeats its origin's team and readers is passed over. So is a term that an earlier ledger logged without them.

**A wrong guess.** Passing over every entry with `renewal_of` is simpler. But earlier releases let anybody write that note, and a private job that had it would have become public.

**A regression.** The first fix also passed over the term that is resumed when a successor is retired, so that successor's readers stayed for good. An independent test of the fix found it.
Such a term is now the team's word. It is told by the log: a job that was logged since its origin starts no earlier than it does.

**The cost.** Finding a name's readers reads four notes of each term since its last written job.

**The tests** are `a_renewal_does_not_bring_back_a_list_of_readers_that_was_replaced` and `a_term_that_is_resumed_brings_back_its_readers_and_may_have_notes_of_its_own`, in the front's `terms_tests.rs`.
