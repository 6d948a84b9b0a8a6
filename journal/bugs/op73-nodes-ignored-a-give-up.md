# OP73: nodes went on asking for a release that was given up

**Found by** an independent test of `ae1dd5fa`.

**How it showed.** After a restore, `tally release give-up` declared 30 releases lost. `tally status` failed for five more days, with "no node has its numbers", until a weekly release was due.

**Cause.** Nodes say that a charged release is gone by logging one of its slots as lost, and wait until no other release needs that slot. They never looked for the operator's entry, which says the same.

**Fix.** That entry ends the task. **Test.** `losses::op73_*` in `nodes`, which failed before. **Cost.** None.

**RC71**, from another such test, is the other half. The README said that nodes log such a loss themselves, but the API says `pending` until the command is given. The API is right, since only the operator knows that no front has a copy. The documents were corrected.
