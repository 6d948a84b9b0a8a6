# Attested answers

**The problem.** Attack A25 logged a `release` entry for invented numbers, and engineers were served them. The test said so, and passed.

**What is quoted.** A quote in the `release` entry would let every reader of the log ignore forged charges. We did not do that. Two builds that disagreed on
which entry is the first valid one could each release a draw of noise, and privacy would then rest on the verifier. So the ledger charges exactly the entries that it charged before,
and the quote is in the blob. A forger still destroys a release, as he could anyway, but nobody believes him.

**The blob's hash covers a quote of the blob.** The ledger is charged for the hash before the numbers may be looked at, so it is computed by a SHA-256 that hides the
message's length (P8). With the quote in front of the rows, we would have needed two such passes over up to 64 MiB. With the quote behind them, one pass does: the hasher's
state after the rows is finished once for the quote's data, and once more with the quote appended. The chip sees only a salted hash.

**The keys are a digest.** A list of them has no bound, since a long release over many groups has thousands, and a release must have a size that is known beforehand.

**Too large.** That answer used to be a constant hash, which anyone could log. It is now a quoted release with no rows. The ledger's alert needs to know
without reading blobs, so the entry repeats the flag, and readers check that the two agree.

**Who checks.** The front checks every release, which stops whoever has only an aggregator host's token or the ledger's disk. It cannot stop the operator, since the front is his.
So the command line takes only raw releases and labels them itself, and builds exports from those. It could have replayed the whole log for each command,
as `tally audit release` does, but that grows with the deployment's age. It checks the quote and the endorsements alone. That is enough for origin, because an endorsed build
lets out only what it coordinated and what was charged.

The console was harder, since its scripts came from the front and could draw anything. `tally console` already ran on the engineer's machine, as a proxy. It now serves the pages from its own
binary, and answers the routes for jobs and numbers with the command line's code. The first version checked only the numbers, so a front could still list one job's true releases under another's name. A console opened at a front's own address still trusts that front, and the manual says so.

**A trap in the front's cache.** It remembered good releases by the hash of their blob. A forged entry can name another release's genuine blob, so it now remembers the entry's id.
A25 tries that, with six other forgeries.

**The auditor and the witnesses.** The operator chose which checkpoint an auditor saw, and could hide 36 hours. The auditor now first asks each witness for its last checkpoint, under a
nonce. If three are ahead of what is shown, the audit fails. If two are, a lying third would make a quorum, but a ledger that can reach only two looks the same, so there is no verdict.

## What a reader's own machine checks, and why

[The manual](../docs/endorsing.md#attested-answers) has the short form of this.

Each release carries a quote over its job, hours, salt, rows and keys. A reader refuses numbers unless an endorsed build made that quote, from keys that endorsed builds held.
The ledger charges the budget whether or not the quote holds, so a forged release destroys the true one, and its standing is `unattested`.
It stays `pending` instead if the forger withholds its numbers, or if all that it lacks is endorsers whom the front heeds, and two others have signed in their place.

So an honest aggregator first applies the readers' rule to its own build and chip, with the ledger's list of endorsers. If the log does not vouch for
its chip, as when the ledger cannot reach a new machine, it leaves the release to another node. If no node will do, the release waits, and nothing is charged.

The command line and `tally console` check a release's numbers, its job and its hours, and that the witnessed log charged exactly these bytes. They work out its
`hours_missed` and `check_ins` from that log. They measure what phones held back from releases that they have checked too, or forecast it by your own `public/schema.toml`,
and if they can do neither they say that it is not known. They keep the log's entries in the folder's `log-cache/`, so only the first command fetches them all. You may delete it.

A front can still withhold. They take its word for which releases exist and why one is not out, and by showing an older checkpoint it can leave you with an earlier measurement
of what was held back, or with the forecast. Each is named as such. `tally audit` finds a log that is behind. All of them check that the build which the log names as a release's coordinator quoted it, and summed every key.
Each hour's number of uploads is what the aggregators' hosts logged, and no quote covers it. So `check_ins`, the rates and shares that are divided by it, and the margin of what was held back, hold against a front but not against the operator, who could also fill an hour up with phones of his own.
The caveat `outgrown` goes by your own `public/schema.toml`, or by the front's schema if that has all of yours and more. So keep yours the same as the app's: the schema is not in the log, and what your copy lacks is the operator's word, as is the app itself. So every job that could be outgrown has the caveat `may_be_outgrown`, whatever any schema says, and the console says what a sum of cohorts may lack. The table always says which range a job's bounds were set for.

With `--coverage` and the same days' raw releases of `coverage` and of the job that counts respondents, `tally audit release` gives the very estimates that readers get.
A script can have a release checked by giving `tally audit release` the API's
`/raw` release.

**Only a job's whole id pins its question.** The operator can log another question under any name, and could search for an id with the same first digits.
So `tally release get` and the console show the verified id and question beside the numbers, each exported row has its `job_id`, and `tally job show` verifies the question of
an id. A script should ask by the whole id, or check that column. An export is refused if it has an hour from two jobs of its name, and an offer in the log asked phones both for that hour. Lists of jobs, and the
console's other pages, are the front's word. `tally job create` and `tally console` compile your SQL themselves, under the front's schema, and fail if the front answers with another job.
They send no job if that schema lacks anything that your `public/schema.toml` has. If you have no such file, they say that they cannot check this.
If it cannot be read or parsed, they fail, and so does every command that goes by it to check a release.
