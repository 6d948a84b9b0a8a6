# R12c: every report grows with each cold start

The last section has the fix. Found by reading the code, in a review of the fix of [R12b](r12b-reports-grew-with-every-election.md).

**How it shows.** Each cold start adds at least two positions to the lineage, or 62 bytes, and nothing takes them away. After about 575,000 a report no longer fits in a message, and no cold start can finish again.
By R12b's measurements, polls on a loaded machine time out sooner, at perhaps 150,000. Nothing is released wrong, but the group stops for good, and what it holds is out of reach.

An ordinary life stays below that: even a cold start every hour for ten years makes 88,000. But the service's unit restarts a process after a second, without limit. If most replicas crash each time that they have begun to serve, and nobody attends to it, they get there in days or weeks.
`tally_replica_generation` counts the cold starts. It has been shown only on a store, and not on running replicas.

**Cause.** A disk from any earlier moment may return, and a cold start must know whether the kept history has that disk's commits. Generations are named at random, so an exact answer needs the name of each.

**Why it is not fixed.** Three designs were worked through, and none was built.

- *Forget the oldest generations, and answer that their entries are held.* A disk from an abandoned history would then keep a state that the group does not have, and serve from it.
- *Answer that they are not.* A good disk that had been away for that long would show a false loss, and be set aside. With one old disk beside it, the two would outvote the only current one under [R8](r8-an-abandoned-history-won.md)'s rule.
  A third answer, "too old to tell", needs a case in each rule of a cold start, and a new proof: setting a good disk aside removes what it knows of who must be awaited.
- *Send only what the asker lacks.* That is exact, but a replica with an empty disk lacks all of it, and every checkpoint's manifest still holds it.

The first two risk lost data in order to cure a stop that takes days of neglect, and the third does not cure it.

**Test.** `known_issue_r12c_a_report_fits_in_a_message_after_any_number_of_cold_starts`, in `replica`, gives a real store 600,000 cold starts. It is expected to fail.

An independent tester read these arguments, and found that they hold. A growing pause between cold starts would put the stop off a long way without curing it, and has not been built.

## The fix

The first two designs each gave one answer to two questions. A cold start asks whether an old disk shows a loss, and a joining replica asks whether it may keep its state. Each has a safe answer of its own.

A lineage now keeps its first generation and its last 4,096 to 8,192 positions. One position stands for those between, so no format changed. A disk that ends among them is taken to agree when the start is decided, so it shows no false loss and outvotes nobody.
It is then set aside when it joins, so it serves no foreign state. It keeps its promises, which is what the third answer lacked. No commit can depend on its log, since a majority has stored thousands of later ones without it.

**Tests.** `r12c_*`, in `replica`, on real stores. No test takes running replicas through thousands of cold starts.

**Cost.** A disk that is thousands of cold starts old is no evidence of a loss any more, though the witnesses still are. Cold starts that never commit still lengthen a report until one does. The group's state and the log still gain a few dozen bytes for each start, but they travel in pieces.
