# DL9, DL18, DL21, DL22: failed reads counted as empty, and files were replaced in several ways

Found by reading `0a02a54c`. None was seen in a running deployment.

| Id | The fault | The fix |
|---|---|---|
| DL9 | A `moves.txt` that could not be read counted as empty, and a line with a tab was ignored. Commands run by root wrote it for root alone | It is written for all to read. A server does not start on one that it cannot use. One that is running keeps the last that it could, and logs that |
| DL18 | A term of the issuer's that could not be read counted as none, so that copy accepted a replaced issuer | The copy is not opened. A file that is cut at damage is logged |
| DL21 | `tally schema apply` wrote `public/schema.toml` in place | It is replaced whole |
| DL22 | Most commands lost a file's owner. `role-tokens switch` did not sync its rename. `witness join` deleted before it wrote, and dropped a `folder` that was set by hand | `platform::replace_file` keeps the owner and the permissions, for every caller. The rename is synced, and the `folder` kept |

`platform::read_if_present` is the one way to read a file that may be absent.

To fail every dial while `moves.txt` is unusable would be simpler. But the operator copies that file to all machines at once, so one slip would stop them all.

**Tests.** `moves` in `transport`; `a_term_that_cannot_be_read_is_not_taken_for_none` and `a_file_that_is_replaced_keeps_…` in `platform`. The schema's file, the rename and `witness join` have no test of their own.

**Cost.** Two more `stat` calls for each file that is replaced.
