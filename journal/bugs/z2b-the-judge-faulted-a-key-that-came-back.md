# Z2b: the judge faulted a true `closed` from a key that had come back

**How it showed.** Seed 39 of the simulator's deployments broke `closed-was-true`, once the rounds had changed for [Z2](z2-what-the-simulator-missed.md). A group lost all its disks, and logged the later slots of its lost key as `unused`.
Two of its disks were then put back to copies that had the key. It answered `closed` to seven uploads that phones had sealed to that key, for a slot that was not yet due.

**Cause.** The judge was wrong, and not the group. Releases do not wait for a slot that is `unused`, so no upload can count in it, and a receipt of `saved` would be a lie. A phone that sees that close in the ledger gives up its upload in the same way.
But the judge excused an early `closed` only where the group had logged the slot as `lost`.

**Fix.** It is also excused if the ledger has that very key's slot as `unused`, and the key's group lost most of its disks after the key was logged, before the slot began, and before both the close and the answer. `docs/promises.md` lists the case.

**Test.** `a_key_that_was_lost_and_came_back_may_call_closed_the_slots_that_were_logged_as_unused`, in `checker`. It also demands a failure for another group's loss, for no loss, for another slot, for a key that is newer than the loss, and for a slot that had begun.
It fails without the change, and passes with it. Seed 39 passes too, which shows little, since its run differed in the new build.

**Cost.** None to the system.

## The attempt to break it
The judge was wrong, and the new excuse stands.

**Read.** The protocol says of `closed` only that the slot takes no more, and so does D20. The check `closed-is-true` in `promises/` demands a close on the ledger and no later upload that is saved, and it is unchanged.
A phone also lets an upload expire under any `Close` that covers its slot. Nor could the group do better. A release may be made without a key whose slots are `unused`, and an aggregator says `closed` here only after it has read that close in the ledger.
If the key that came back holds uploads of such a slot, the slot becomes `lost`. The excuse touches only the demand that the slot be due. The close must still be on the ledger, and every `saved` upload must still count.

**Run.** With the call of `Losses::of_key` taken out, the test fails on `closed-was-true`. Three of the excuse's conditions had no test: that the close is `unused`, that the loss came before the answer, and that it came before the close.
Each now has a case, and the test fails with each of the three taken out in turn. Seed 39's first run was not repeated.

**What it still allows.** The judge knows only when a client first saw a close, so it cannot demand that the close was logged before the answer. It does not demand that an old disk came back either, but only a holder of the key can write the receipt.

## The excuse needs a second loss
That last allowance was too wide. A group that lost most of its disks but kept its key could log the key's later slots as `unused`, turn their phones away, and be excused.
A key that is gone comes back only if old disks win a cold start, and a minority of old disks must never win. So the excuse now needs a second loss of most of that group's disks, after the first and no later than the answer, as in seed 39.
The test has three more cases: no second loss, another group's, and one a millisecond after the answer. It failed before the change. The judge of `outside/` never had this excuse.

Someone who did not write that change read it, and found no honest run that it fails. A group logs `unused` only for a key that it does not hold, so the key must come back on old disks.
The simulator records every disk that it replaces later in the round of a loss as another loss, so the excuse still covers those. It records none in a later round unless most disks are replaced, and a minority must not win.
