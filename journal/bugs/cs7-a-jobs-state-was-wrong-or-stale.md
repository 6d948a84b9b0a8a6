# CS7, CS8, CS13, CS14, KD20: a job's state, length and cost were wrong or stale

**Found by** an independent test of `0a02a54c`, in Chromium.

**It showed** as "Next release: none" for a retired job that then released three more, a results page that ended in a pending release for ever, a cost that stayed at its first value, a renewing job with one term's epsilon as its whole, and 399 days that read as 34.

**Cause.** The page worked out the next release from the schedule alone, read the job once, and printed no years. The public record had no running cost.

**Fix.** The front gives the next release, which for a retired job is one that an offer had reached, and each name's cost. An open page reads the job again when it changes. A retired job's releases end with the last that it collected for. A job whose name has asked other questions is linked by its id.

**Test.** "an open page follows the job's cost", "a retired job's releases end", "a long job has its years" and "a page that is open says that its job is retired".

**Cost.** None.
