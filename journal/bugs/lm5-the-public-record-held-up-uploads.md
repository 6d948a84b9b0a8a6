# LM5, DS2: the public record held up a front's uploads

An independent test of `7b0cf15e` found it.

**How it showed.** With two years in the log, `/api/transparency` took 0.3 s to work out. One open console raised the p95 of uploads on a front of one core from 68 to 169 ms, and four strangers did the same with two.

**Cause.** It was worked out under a blocking lock, on the threads that pass on uploads. Each caller that came meanwhile parked another.

**Fix.** It is worked out on a thread of its own, and callers wait at an asynchronous lock. So strangers have one of the front's two turns at computing, at most.

**Cost.** The record may wait for an engineer's long work. It still lists every job that was ever logged.

**Test.** `the_public_record_is_worked_out_away_from_the_threads_that_pass_on_uploads` in `front`.
