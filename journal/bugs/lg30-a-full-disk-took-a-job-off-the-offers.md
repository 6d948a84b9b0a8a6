# LG30: one leader's full disk took a sound job off the offers

Found by an independent test of [the fix of RC1](rs1-restores-with-no-way-out.md), before any release had it.

**How it showed.** The leader had no room for a job's list, which both other proposers held. After 20 s the job left the offers, and the status advised retiring it.

**Cause.** A proposer took a list for lost if its own disk lacked it.

**Fix.** Each proposer asks the others, and calls a blob lost only if most answer and none has it. That finding outlasts a change of leader or configuration.

**Test.** `restoring::a_list_that_only_one_proposer_cannot_store_is_not_lost`, in `commands`.

**Cost.** A comparison of names each second, while a list or a model is missing.

**What it does not cover.** A leader that cannot store blobs keeps the lead. The status names it.
