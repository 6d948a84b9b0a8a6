# K23d: a front that was frozen while the ledger lost its disks gave nothing back

**How it showed.** On real processes, the only front with a release's numbers was frozen, and their group was down. The ledger lost its disks and was refilled, and then the front woke.
Three minutes later the ledger still lacked the numbers, so every other front would have called that release pending.

**Cause.** A front gave its copies back only when it regained the ledger, as in [K23c](k23c-a-front-kept-its-copies-to-itself.md). A call that fails at one replica goes on to the next, so a front that slept through the outage saw no failure.

**Fix.** Every 15 seconds a front also asks which releases the ledger lacks, as groups do, and whether it still has each model and list. It gives back those that it holds (`front/src/blobs.rs`).

**Test.** `f10_a_front_that_was_frozen_while_the_ledger_lost_its_disks_gives_its_copies_back` in `attacks` failed without the fix, and passes with it. It covers a release, and not a model or a list.

**Cost.** Every 15 seconds each front sends the ledger one request, and one more for each file of a model and each long list.

## The attempt to break it

It was only read, and nothing was found. The ledger never deletes a whole blob, so a front does not keep putting back what was removed on purpose. A release that the log names is not charged to the fronts' quota.
A look that fails is simply repeated 15 seconds later, and releases are tried before models and lists. No existing test was changed.
