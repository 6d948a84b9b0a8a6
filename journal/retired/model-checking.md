# A model that calls the real decisions

**Problem.** Restarts and cold starts fail only in rare orders of events, which tests on real sockets seldom reach.

**Choice.** `crates/model` steps three machines through every order, up to a budget for each kind of event. It calls
the real `cold_start` and `roster` functions, so only the I/O around them is written twice. With new ids taken out it
finds F1; with ids that run on after reporting, F2; with a group's own memory in place of the ledger, two releases.

**One budget did not work.** A write, an election, a restart, a wipe, a cold start and three changes of membership had
not finished after ten minutes, and had taken 60 GB. Random walks were not tried. The tests instead use eleven small
budgets, of 4,000 to 212,000 states each: about 9 s in all on two cores of a busy machine.

**What it found: a declaration of loss outlived its machine.** It was kept on disk, and a cold start skipped a machine
if every disk that was not empty said so. Then: B is declared lost and replaced; C never hears of the replacement; A
and the new B commit; A's disk is rolled back to just after the declaration. A and C agree that B is lost, start
without it, and drop the commit without a word, although only one disk was bad.
- *First try:* withdraw the declaration on seeing the machine in a membership or an invitation. That ended the first
  two stories, but a search of 3.8 million states found a third, in which C has been removed and sees nothing at all.
- *Chosen:* a declaration lasts only as long as the process that heard it, and all who report must have heard it.
  They have then all run ever since, and every later quorum includes one of them. The same budget then passed,
  in 11.5 million states, which is too many for CI; the story is kept as a test of its own.
- *Cost:* if a machine restarts while the lost one is still a member, the operator must declare it again. Of three
  machines the lost one is gone once a removal or a cold start commits; of five with two lost, one keeps its seat.

**Not modelled.** Five machines; a vote or an append that is answered late, or in part; checkpoints; liveness.
