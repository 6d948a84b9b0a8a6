# H17: lists that admission allows took a phone to 530 MB

Found by the independent review of `998b8ca`.

**How it showed.** With 28 MiB of four-letter names, a phone's process grew from 50 MB to 530 MB, and each launch took 2 s.

**Cause.** Opening the phone made a string and a hash table's entry of every name.

**Fix.** A list is searched in its stored bytes, with eight bytes of index for each name. The index is made when an offer is checked, and not when the phone is opened.

**Test.** `a_long_list_takes_little_more_memory_than_its_bytes`, in the phone's `timing`. It allows five times the list at the peak.

**Cost.** Finding a name takes two binary searches. The first check-in of each process sorts the index.

## The attempt to break it

Only the change was read, and nothing was found. With the fix taken out again, its test failed: opening the phone kept 21.9 MB for a list of 400,000 names.
