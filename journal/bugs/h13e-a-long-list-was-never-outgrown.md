# H13e: a sum over a long list was never marked as outgrown

**How it showed.** A list of names that is too long for a job's entry is kept in a blob. When the schema gained names, the console did not mark a sum over such a dimension as outgrown. Found by an independent tester of the clients, by reading the code, and then reproduced.

**Cause.** The console compared the schema's names with those in the job, and took a job that shows none to lack none.

**Fix.** The job has the list's length, and a schema never loses a name. So the console counts the names that a new job would list, and marks the sum if they are more. That is exact for a column. For a `CASE` it also marks a sum whose new names no row can reach.
It goes by what the compiler lists, so a hand-written list with names that the compiler would leave out can hide as many new ones. The console says under every sum what it may lack.

**Tests.** "a sum over a list that is too long for the job's entry is marked once the schema has more names", in `tools/browser/large.test.js`. It failed without the fix.

**Cost.** None.

## The attempt to break it

An independent tester ran the console's check on seven real jobs over a list of 3,000 names, with filters, a rollup and a `CASE`. None was marked before the schema gained a name, and all were afterwards.
