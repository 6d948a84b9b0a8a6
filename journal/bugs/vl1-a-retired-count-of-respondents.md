# VL1: a long job got no count of respondents after one was retired

An independent test of `a493316f` found it in [the counts of respondents](../counting-respondents.md).

**It showed** when a job of 30 days was retired with its count, as the manual then advised, and one of 40 days was made with the same start. With half the apps too old for it, that read 2,003 (1,944 to 2,374) for 4,000, with no "at least".
The same happened if both jobs ran, and the first was retired with the count that they shared.

**Cause.** A long job's count must begin with it, so there was one candidate, and it had the retired one's id. The front then logged none, and said nothing.

**Fix.** The front tries that count under another name. The manual says that long jobs share a count.

**What is left.** `tally job retire` does not refuse a count that a running job needs. That job then goes by `coverage`, which is AN72b.

**Test.** `respondents::vl1_…`. **Cost:** none.
