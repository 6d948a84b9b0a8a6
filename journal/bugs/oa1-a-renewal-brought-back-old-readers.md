# OA1: a renewal brought back a list of readers that had been replaced

An independent test of `7b0cf15e` found it.

**How it showed.** A team scheduled a renewing job for the board, and then ran one of that name with `readers = ''`. When the ledger logged the first one's next term, the board could read both.

**The cause.** The last *logged* entry of a name spoke for it, and a term is a later copy of earlier notes.

**The fix.** A term or a lead-in that only repeats its origin's team and readers is passed over. So is a term that an earlier ledger logged without them.

**A wrong guess.** Passing over every entry with `renewal_of` is simpler. But earlier releases let anybody write that note, and a private job that had it would have become public.

**The cost.** Finding a name's readers reads four notes of each term since its last written job.

**The test** is `a_renewal_does_not_bring_back_a_list_of_readers_that_was_replaced`, in the front's `terms_tests.rs`.
