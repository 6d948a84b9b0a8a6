# DL5: a keeper was ready before it could vote

Found by an independent review of `0a02a54c`.

**How it showed.** A keeper that reached none of its fellows passed `/readyz`, so a rolling restart could go on until no quorum was left.

**Cause.** Readiness never asked the registers whether they had caught up.

**Fix.** It does, both in a keeper that runs alone and in a witness.

**Test.** `a_keeper_is_ready_only_once_it_has_caught_up_from_its_fellows`, in `services/keeper`.

**Cost.** None.

**What it does not cover.** A witness on an empty disk waits only for its first cosignature, since it looks like one whose fellows still run release 0.1. Nor does a keeper wait until each writer has learnt of its restart.
