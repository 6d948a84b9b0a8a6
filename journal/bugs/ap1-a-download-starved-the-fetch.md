# AP1, AP4: a model's download stopped tokens, and was not retried

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** With a model too large for one run, three phones of three ran out of tokens. One broken download left four of four without a model for a day.

**Cause.** The download was part of the check-in's task, so a kill made the check-in seem unfinished, which barred the fetch.

**Fix.** It is a task of its own, and comes last in every run, with up to eight tries a day.

**Test.** `ap1_` and `ap4_` in `sdk`.

**Cost, and what is left.** Each run hashes the model. A file that no run has time for still never arrives.
