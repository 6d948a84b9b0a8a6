# CN7, CN18: well-formed files were refused

**Found by** an independent test of `0a02a54c`.

**It showed** for a quoted cell of two lines with commas, for Spark's `\"`, for `pzstd`, for a row whose values are also common names of columns, for a narrow space before `PM`, and for a job or a schema in UTF-16.

**Cause.** An open quotation mark was told from the number of delimiters in each line, which good cells can match. The heading was the row with most known words, of any kind. The others were spellings that nothing tried.

**Fix.** A row with quotation marks or line ends in its cells is compared with the bytes that it came from. It is refused only if it spans lines and is not quoted as RFC 4180 says, and is read again with backslashes if it has those. That is decided for each row, since a file's first `\"` may come after any sample.
The heading is the row with most of the columns that the job reads. Jobs and schemas are decoded by `encoding_rs`, as their byte order mark says.

**Test.** `well_formed_files_are_not_taken_for_broken_ones` and `a_job_and_a_schema_may_be_saved_as_powershell_saves_them`.

**Cost.** Each byte of a CSV file is copied once more, which was not timed. `tally` gains `encoding_rs`.
