# AN3: `uploads` lacked the phones that added to no count

**Found** by an independent test of `0a02a54c`. `COUNTIF(warnings_seen > 0) / uploads` was released as 0.974 for a true 0.3, and the trial agreed.

**Cause.** A phone names no cohort unless a row adds to some counter. The compiler and the marks took `uploads` for all the phones with rows.

**Fix.** A job whose arithmetic or clauses use `uploads` gets a hidden `COUNT(*)`, unless it has one. In any other job, `uploads` says "at least" unless some counter takes every row. A job that is logged with such arithmetic
keeps its meaning, and has the caveat `partial_uploads`.

**Not chosen.** Refusing the SQL would refuse the form that our own hint suggests. Having phones name such cohorts would change logged jobs, and only on new SDKs.

**Tests.** The two about uploads in `lib/query/tests/marks.rs`. **Cost:** the hidden count takes a share of the budget. A job with only an `AVG` has "at least" on `uploads`, since any column may become optional.
