# ED8, ED1: a reader's SQL took a front's memory, or its only turn to plan

**Found by** an independent test of `0a02a54c`.

**It showed** as a front that aborted on 667 bytes of nested `BETWEEN`, and as one that planned nobody's job for over 900 s after a request with 16,000 items.

**Cause.** The compiler's budget was charged for SQL that it read, and not for all that it did. A range outside its operand's values copies the operand, which doubled the job at each level. Naming items took cubic time, and numbers and commas counted towards no limit.

**Fix.** Copies are paid for by their size, and a clause lists at most 128 things. The same mistake was in four more places:

- Text functions were charged for their SQL, and not their texts. A `LIKE` of 216 characters over 40,000 values took 3.8 s.
- The search for a group's NULL took a list of 7,000 values for one node, and ran for any number of groups.
- Copies of a label inside a term were charged as one node.
- A failed payment left the budget as it was, for a fallback to spend again.

At the front, each caller has one place in the queue to plan, and 32 `POST` requests under way. A request that is abandoned leaves the queue. A turn that has begun is not interrupted.

**A wrong guess** was that the parser goes back exponentially, or overflows its stack. Every keyword was nested in nine ways, to a depth of 580, and none did.
A child process for each plan would bound even mistakes that nobody has found. It was not built: the command line would stay unbounded, and whether a job is accepted would depend on the machine's load.

**Tests.** `lib/query/tests/effort.rs` runs these cases and 400 random nests under the kernel's caps on memory and processor time. Before the fix it aborted at 1 GiB. After it, none of its jobs took 0.7 s to compile and plan, in the `dev` build.
`a_plan_waits_for_only_one_of_another_callers` covers the queue.

**Cost.** A job with over 128 items in a clause is refused. It has room for only 80 different ones.
