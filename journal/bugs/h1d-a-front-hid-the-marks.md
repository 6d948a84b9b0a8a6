# H1d: a lying front could hide a release's marks

**How it showed.** A reader that was told 0 for `hours_uneven` or `hours_missed` showed the release unmarked, and worked out `_per_hour` from it.

**Cause.** The marks follow from the log, and the command line and `tally console` did not read the log. They took both numbers from the front.

**Fix.** They now replay the witnessed log (`front/src/api/verified_log.rs`), and work out the marks with the fronts' own code. A release is shown only if that log charged
exactly its bytes, so an older checkpoint hides nothing. `tally release list` and the console's list have the log's marks too.

Like `hours_uneven`, the `hours_missed` of a charged release now goes by the entries before its charge, and not by the catalog's time. So it is the same at every later checkpoint.
That also mends `tally audit release`, whose catalog has no time, and which therefore never counted a missed hour.

Putting the marks under the release's quote would have spared readers the log. But `hours_missed` needs the phones' limits and the language of questions, which would then be measured code.

**Tests.** In `attacks`, `answers::a_front_cannot_hide_the_marks_of_a_release` has a front deny both marks, and then serve an old checkpoint and an unsigned one.
`answers::a_reader_fetches_the_old_part_of_the_log_once_and_checks_it_every_time` forges entries at the front and in the reader's cache. The test that was expected to fail passed the
front's marks to the reader as arguments, which no longer exist. It is now `uneven_hours::a_reader_works_out_for_itself_that_an_hour_was_uneven`.

**Cost.** `tally release get`, `list` and `export` replay the whole log each time, and `tally console` once. Entries are fetched only once, and kept in the folder's `log-cache/`.
We replayed made-up logs of three years, in the tests' build on a busy machine. One group and 5 jobs made 235,000 entries and 12 MB, and took 1.2 s. Four groups and 20 jobs made 937,000 entries
and 49 MB, and took 6.3 s. `tally release list` now needs `trust.toml` and `endorsers.toml`.

**What it does not show.** Each hour's number of uploads is in `close` entries, which no quote covers. Whoever can write to the ledger can forge it, as he can add phones of his own.

## The attempt to break it

An independent review read the readers' code, and ran the attacks again. It found no way to hide `hours_missed` or `hours_uneven`, but a front could hide a caveat ([H12d](h12d-a-front-hid-outgrown.md)).
`a_front_cannot_hide_the_marks_of_a_release` is stricter than the test that it replaced: a real lying front denies both marks, to the command line and to the local console.

A later review asked whether a front can change an hour's number of uploads, since no quote covers it. By reading, it cannot. The ledger takes a `close` from no front (`commands/roles.rs` tries it), a reader takes the number only from
entries under a witnessed checkpoint, and a mark goes by the entries before the release's charge, which the reader must have. A front that drops uploads changes the true number, and so adds marks. No page or command shows the number itself.

The operator's hosts can forge it, and a quote would not stop the operator: he can fill an hour up with empty uploads from phones of his own. But `docs/endorsing.md` said that a reader's checks hold against the operator, and
`tally audit release` said "Passed" under a table whose marks rest on that number. Both now say what is not covered, and `a_front_cannot_hide_the_marks_of_a_release` demands that of the audit.
