# The ledger's modules

**Problem.** A proposer was one struct, `Node`, with 38 fields, and nearly every task took all of it. No signature said what a task read.
Counting `use` and `crate::` paths outside tests, 28 of its 47 files imported each other in one cycle (26 of the 41 top-level modules).

| Option | Why not, or why |
|---|---|
| Keep `Node`, and sort the files into folders | The cycle stays |
| Pass each task its channels one by one | The leader needs about fifteen, and the rules that tie two together would be repeated. One is that a new standing wakes those who wait for the log |
| A crate for each folder | The compiler would forbid cycles. But most items would become `pub`, for code with one user |
| **Parts that own their state, and hold only the parts below them** | Chosen |

Three parts do most of the work of the old struct: `LocalLog` (the committed copy), `Elector` (who leads, and which peers are heard) and `Proposals` (the way to the leader).
`Proposer` makes the parts and starts their tasks, and no module imports it. **No two files, and no two folders, are in a cycle now.**

Three knots needed code to move:

- `State` called the planner, the segments' task and the fence of shards for pure rules. Those rules are now in `log/`.
- Every handler asked the status whether the replica was in touch, and the status reads everything. `Readiness` now answers that from what it needs.
- The leader logged the first configuration through the HTTP handlers' module. That is now a method of `State`.

It costs lines, since the wiring is written out. `Monitor` still reads nearly every part, as a status page must, but only the routes import it.
No call, timer or task was added or removed.
