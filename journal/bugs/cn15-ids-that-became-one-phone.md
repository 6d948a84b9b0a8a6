# CN15: different ids became one phone

**Found by** an independent test of `0a02a54c`.

**It showed** as 26 phones for 78 ids, which Parquet held as eight bytes each.

**Cause.** Bytes that happened to be valid UTF-8 were trimmed as text, which took off their zeros.

**Fix.** Bytes in the phone's column are always taken as hex. Ids that floating point has rounded are refused, as doubles from 2^53 up or as text with `e+`.

**Test.** `different_ids_are_never_one_phone`.

**Cost.** In a binary column, the word `NULL` is an id like any other.
