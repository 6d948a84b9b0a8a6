# O24b: after an early schema was given back, the next one took columns away

**How it showed.** An independent tester tried to break the fix of [O24](o24-an-added-column-vanished.md). The ledger lost its disks, and a front that had long been down gave back an early schema.
A column was added to that one, and two later columns were gone for good.

**Cause.** The new schema was checked against the folder's `public/schema.toml` only where the ledger had no schema at all.

**Fix.** It is always checked against both.

**Test.** `a_schema_that_follows_an_early_one_that_was_given_back_keeps_the_later_columns` in `commands`, whose case failed before the fix. The tester's script holds with the fix.

**Cost.** An edit of `public/schema.toml` that was never applied must be undone, or kept in the next schema.

## The attempt to break it

Another independent tester reran the loss of the ledger with an early schema given back. The narrower schema was refused, and no column was lost.
