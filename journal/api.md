# The engineers' API

## Where tokens live

Fronts keep nothing, and had their tokens' hashes in their configuration, so revoking one meant editing and restarting each.

| Option | Verdict |
|---|---|
| Fronts reread their configuration | The operator must reach every front's disk, and one that is missed goes on accepting the token |
| Signed tokens that expire | Nothing to store, but revoking still needs a list |
| Entries in the log | Public for good, and a new kind of entry for every auditor to learn |
| The ledger's directory | Chosen. It is replicated and private, fronts already follow it, and it only grows, so no merge undoes a revocation |

The cost is two fields in a measured crate that aggregators never read. Tokens are random, so a fast hash is enough.

A front's configuration still grants the first three tokens, so one that starts without the ledger would accept them
even if revoked. It therefore refuses all tokens until it has read the directory, and again after a minute without it.
Engineers lose reads during a long outage of the ledger; a revoked token that works indefinitely seemed worse. The
health page is exempt, since it is what shows the outage. An unknown token makes the front read the directory, one read
at a time, so that a new token works at once.

## The description is written by hand

Deriving it (utoipa) would have put a derive macro on `Job` and its parts, in a measured crate, or needed a copy of each.
Two tests hold the file to the code instead: one compares its paths with the router's, and schemathesis checks real
answers. Neither notices a member that is added to a response and not described.

The router's own refusals (a wrong method, a path that is not UTF-8) were plain text or empty. One layer now turns them into problems.

schemathesis cannot guess a job's id. Giving it one made it report two invalid paths as accepted: it had replaced its
own invalid values with ours. So it runs twice, once with no help and all its invalid requests, and once with a real
release and valid requests only. A 400 for a well-formed job is allowed, since no schema can say that the noise fits the
budget. Its check of response times is off. With `--checks all` it once reported a 29 s answer inside a run of 20 s,
which only a step of the machine's clock explains.

## Exports

One wide table for each job, rather than one long table for all: it is what a chart wants, and dimensions keep their types.
A job may release the same hours twice, six-hourly and daily, and a sum over both would double. So an export has one length.
`parquet` has its default features off (no Arrow, no compression), and one table feeds all three writers.
