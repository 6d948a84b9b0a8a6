# K20b: a stall in the middle of a step showed how long its work took

**How it showed.** In a step of 100 ms with a stall of 80 ms, a phone with 1 ms of work ended on time, and one with 20 ms overran.

**Cause.** The phone slept for what was left of a fixed time. A stall holds up a thread that is working, and costs a sleeping one nothing.

**Fix.** After its work the thread spins until it has had the whole fixed time by its own processor clock. Only then does it sleep, until the next multiple of that time.
Every phone now asks the scheduler for the same, so a stall, whenever it begins, holds up all alike. To measure the stall and sleep that much longer would not do:
a phone with little work would be asleep already, and have no stall to measure.

**Tests**, in the phone's `timing`. `a_stall_in_the_middle_of_a_step_does_not_show_how_long_its_work_took` and `a_real_phone_keeps_its_thread_running_for_the_whole_of_a_fixed_time`
both fail without the spin. The first replaces the test that showed the bug. That one gave the phone only the sum of the stall and the work, which no code could pass: ends that are equal for
sums 19 ms apart are equal for ever longer sums, but a step cannot end before its sum. The new one has the same stalls and the same work, at four starting points, and a clock that also tells the
thread's running time, as a real one does. The stopwatch against the real SDK passes.

**Cost.** Each such step takes twice as long, and keeps a core busy for half of that. In a check-in that is 0.4 s or more for counting, and 125 ms for each write of the state.
A slow phone spends a multiple of it.

## What was left: K20c
Two waits are not for the processor: that for the last rows to reach the disk, at the start of a task, and that for the phone's lock, if the app is flushing rows.
Spinning cannot make up for a write that only some phones make. Every phone would have to make the same writes at each of those points, and that was not attempted.
It has [since been fixed](k20c-a-stall-showed-a-write.md).

## The attempt to break it
The stopwatch was run against the real SDK while its phones' processes were stopped 871 times at random, for 50 to 150 ms each, by `SIGSTOP`. It found no difference: the largest of its ten statistics was 2.4, where 5.1 fails.
With 48 phones that rules out only a large leak. The four tests of the SDK against a cluster also passed once at a load of 60 to 140 on 32 cores. The spinning is worth keeping: it is a few seconds of one core a day, and P7 outranks that.

The replacement test is as strict. It has the same stalls and the same work, at more starting points, and the argument that no code could pass the old one holds.

By reading, K20c is wider than was said. The write that measures the disk is timed by the clock, so a stall of 50 ms during it doubles the step. At that moment a phone with a warning may still be making its own write, and is not affected.
A thread that counts only unstalled time would hide stalls of the app on an ordinary disk, but not a stall of the disk itself. It was not built.
