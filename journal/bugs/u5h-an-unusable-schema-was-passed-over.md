# U5h: a schema that could not be used turned off a check in silence

**How it showed.** An engineer's `public/schema.toml` could not be parsed. `tally job create` said nothing of it, and sent the job without [U5d's check](u5d-a-narrower-schema-changed-a-job.md).

**Cause.** A file that could not be read or parsed was taken for no file. Readers did the same, and so lost what their copy says of `outgrown`.

**Fix.** Such a file is an error in `tally job create`, `tally console`, `tally release get`, `tally release export` and `tally audit release`.

A missing file is not an error, since the documents let a reader or an auditor do without one. But they give an engineer all of `public/`, and promise him a check that rests on this file. So `tally job create` and `tally console` say that they cannot make it.
A reader is already told when a forecast needs the file, and sees `may_be_outgrown` whatever any schema says.

**Test.** `answers::an_engineers_schema_that_is_unusable_or_missing_is_not_passed_over_in_silence`, in `attacks`. Without the fix, the job was sent. The console's note about a missing file has no test.

**Cost.** Whoever has a damaged copy can read no release until it is mended or removed.

## The attempt to break it

It found no fault. Its test and U5d's were run again. A file that is empty, or holds only a comment, was given to the same parser and is refused, so a copy that was cut to nothing does not pass for a schema without columns.
By reading, the one caller that still drops the error, the forecast of `tally release get`, runs only after the same file has been read without one.
