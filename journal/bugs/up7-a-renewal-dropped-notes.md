# UP7: a renewal dropped the notes that its ledger did not know

An independent test of `7b0cf15e` found it, in a rolling upgrade from `259f7c71`.

**How it showed.** A daily job was created at an upgraded front, and renewed once by an earlier ledger. Every later term lacked its alerts and its `(other)` row, which then read as model 17.

**The cause.** A term's notes were parsed and written out again, and each term was copied from the one before.

**The fix.** A term keeps every member of the notes, at any depth. It takes them from the job's first term, if the last one is that same job with some members left out. So a damaged job is whole again from its next term.
A term without its team no longer opens the name to all. Lead-ins keep unknown notes too.

**A wrong guess.** Always writing the notes as plain JSON would have sorted their members. A job is found again by its id, so the compiler's order is kept whenever that loses nothing.

**A regression.** A front that resumed a job then refused its term, for the unknown note that it had kept. An independent test of the fix found it. A true next term is now spared that check.

**What stays.** A term that an earlier ledger has logged cannot be changed, and phones have answered it as it stands. So the ledger is upgraded before the fronts.

**The cost.** Planning a term reads one note of each earlier term.

**The tests** are `a_renewal_keeps_the_notes_of_a_later_release` and `a_renewal_brings_back_the_notes_that_an_earlier_ledger_left_out`, in the front's `terms_tests.rs`.
