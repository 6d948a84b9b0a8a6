# H12d: a front could hide the caveat `outgrown` from a reader who knew the wider schema

**How it showed.** A reader's `public/schema.toml` let `score` run to 15, and a front served the schema from before. The command line, its export and the local console showed an average of `score` with no mark.
`tally audit release` never had the mark.

**Cause.** They took the schema from the front, although a reader has a copy.

**Fix.** They use the front's schema only if it has all that the reader's has, and otherwise the reader's. The local console serves its pages the same schema, since they mark sums of cohorts by it.
`tally audit release` goes by the `schema.toml` beside its policy.

**Test.** `answers::a_front_cannot_hide_that_the_readers_own_schema_has_outgrown_a_job`, in `attacks`. Without the fix, all six forms lacked the mark.

**Cost.** A reader who edits `public/schema.toml` and does not apply it sees marks that the deployment's schema would not give.

**What it does not show.** A reader whose copy is old still depends on the front. Putting the schema in the log would not bind the operator, who can ship an app with any schema.

## The attempt to break it

An independent review ran the test again, and then the case of the last paragraph, in which the export had no mark. That is fixed as [H12g](h12g-an-old-schema-on-both-sides.md).
By reading, a reader's copy that is missing is the same case, and so is one that changes while `tally console` runs. One that cannot be parsed is [now an error](u5h-an-unusable-schema-was-passed-over.md).
