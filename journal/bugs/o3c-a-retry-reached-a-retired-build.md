# O3c: a retry reached a retired build

**How it showed.** A phone sealed an upload and got no receipt. After `tally build retire` it sent the same bytes again, and the retired build opened and counted them.

**Cause.** A retirement changed only the offers, and a replaced offer still takes uploads.

**Fix.** The catalog now remembers the log's retirements. A front passes no upload, single, bundled or encapsulated, to a key of a retired build. In case a front is behind the log,
the hosts of that build's groups give their enclaves none either. The command returns only when every front has that entry.

The phone is unchanged. It keeps the bytes until a view shows that their slot has closed, and then drops them. It never seals those counts again and gets no refund,
so nothing is counted twice and its budget holds. An upload that was saved before the retirement counts once, even if its receipt was lost.

**Test.** `ledger::an_upload_that_was_sealed_earlier_does_not_reach_a_retired_build` in `attacks`. Its first assertion failed before the fix.

**Cost.** The uploads that have no receipt at the retirement, and those sealed under a cached offer in the next two minutes, are lost unless the build had saved them. None of them was acknowledged, so P1 allows it.
Fronts count their retries as `unknown_offer` for an hour or two. The catalog is measured code, so the build changes.

The retired build still coordinates the releases that it began, and reads other groups' partial aggregates for them, as the command says. Only it can read what it has saved.

## The attempt to break it
Nothing was found. The checks in the front and in the group's host were read. The scenario `every-place-vacant` of `promises/changes.py` was run: it retires a build under load, and then empties every disk of the ledger.
Nothing more was saved until the new groups served, and each of its 447 saved uploads counted once.
