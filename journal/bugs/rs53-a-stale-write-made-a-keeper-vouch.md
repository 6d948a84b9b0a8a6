# RS53: a stale write made a restored keeper vouch

Found by an independent test of K22c's mark.

**How it showed.** A paused replica resumed after the keepers' restore, and wrote its old watermark. They then vouched for it, and a release lacked 21 of 31 saved uploads, with no caveat.

**Cause.** A keeper took any write that reached its process for a fresh one.

**Fix.** Each process draws a challenge, and vouches only after a write that repeats it. A replica repeats it only once it has caught up with its group since it saw it, as for an empty register.

**Test.** `rs53_*`, in the witness's `network`, covers the keeper's half.

**Cost.** One barrier in the group after each restart of a keeper.
