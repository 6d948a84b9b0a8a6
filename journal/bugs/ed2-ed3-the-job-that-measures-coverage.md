# ED2, ED3: the job that measures coverage refused other jobs, and could abort a front

**Found** by an independent test of `0a02a54c`. After four changes of the schema, no default job could be created for weeks: "another job named coverage has not ended". And after one job of the same shape was logged at the end of time, every plan aborted its front.

**Causes.** Each schema's measuring job was queued behind the last one's 28 days, and a name may have four jobs. Its refusal was the engineer's. Any renewing job of that shape was taken for the deployment's, and the next term was built at its end with an `expect`.

**Fix.** A new measuring job retires those that have not begun, and takes their start. If it cannot be admitted while an older one goes on, the engineer's job is created without it. Only jobs that are daily, have a low threshold and are under way within a week are heeded,
and only one for exactly the present schema makes a new one needless. Building a term cannot fail; its check can.

**Not chosen.** A latest start for all jobs would not help a log that has such a job.

**Tests.** `commands/measuring.rs`. **Cost:** one more entry in the log when a waiting job is replaced.
