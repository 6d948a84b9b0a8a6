# V8: after a power cut from which one replica never returns, the group waits for an operator

Found by the independent review of `998b8ca`.

**How it showed.** Two of three replicas came back, and nothing was saved until `tally machine lost`. The README said only that one may fail.

**Cause.** The wait is right. An upload may have been acknowledged by the absent machine and one other, and that other's disk may since have been put back from a copy, which nothing on it can show.
The two that answer look exactly the same whether that happened or not. So any rule that lets them go on by themselves, a timeout included, loses an acknowledged upload to one bad disk. Only the operator can say that the third disk is gone.

**Fix.** None is possible. The README now says so beside P1.

**Test.** `f8_machines_that_die_in_a_power_cut_are_declared_lost_and_replaced`, in `accidents`, demands the wait, and that the command ends it.

**Cost.** None.

## The attempt to break it

By reading, the argument holds: the two disks that answer are the same in both stories. A machine that falls silent less than 60 s before another restarts is the same case, and `docs/accidents.md` says so.

## A fix was possible

The argument holds only for a rule that goes by the group's disks. [A cold start now consults the witnesses](../retired/a-cold-start-consults-the-witnesses.md). That helps [only if two of them have kept running](rs50-a-fenced-start-trusted-restored-keepers.md). The tests are `v8_*`, in `accidents`.
