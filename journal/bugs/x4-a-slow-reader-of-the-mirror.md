# X4: listing a job's releases froze the front for phones

Found by the independent review of `998b8ca`.

**How it showed.** While a long list of releases was worked out, a view at the front waited 10.8 s, and the relay refused 55 of 104 views.

**Cause.** The list was made under the mirror's read lock. The follower asked for the write lock twice a second, and every new reader then waited behind it.

**Fix.** Every reader takes a reference to the log, and holds no lock while it reads. The follower changes the log in place if nobody is reading, and otherwise makes a new copy beside it. With no news it does nothing.

**Test.** `a_slow_reader_holds_up_neither_the_log_nor_other_readers` in `front`.

**Cost.** A checkpoint that comes during a slow read costs a copy of the catalog, though not of its entries' bytes. The list itself is as slow as it was.

## The attempt to break it
By reading only. No reader holds the lock while it reads, only the follower writes, and it holds up readers for a millisecond and one advance at most. Nothing was found.
