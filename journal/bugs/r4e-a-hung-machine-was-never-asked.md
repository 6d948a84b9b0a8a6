# R4e: of two machines whose disks hang, one was never asked for its report

**How it showed.** Of five machines, one had been dropped. It returned, and only the leader's log had its admission when the disks of both began to hang and the other three restarted.
Those three were healthy, and saved nothing in the 45 s that the test waited. Nothing was lost.

**Cause.** A cold start asked only the withdrawn machines that the healthy ones awaited. The leader's report named the other, which was then awaited too, and was never asked.

**Fix.** It goes on asking for as long as the reports name a withdrawn machine that it has not asked (`with_the_withdrawn`, in `node/seek.rs`). This only gathers more reports. `decide` is unchanged, so no cold start waits for fewer machines.

**Tests.** In `replica`'s `group`, `a_cold_start_hears_a_hung_machine_that_only_another_hung_machine_names` failed without the fix, and passes with it.

The plain cases were sound already, and now have tests: `three_of_five_go_on_when_two_disks_hang_at_once_and_one_of_them_may_then_restart` and `one_of_five_may_restart_just_as_two_disks_hang`.
With the fix, eight more runs under load restarted a third machine from 0 to 8 s after the two disks hung, with the lead on a hung machine, on the one that restarted, or on another. All went on, and lost nothing.

**Cost.** None.

## The attempt to break it

Nothing was found. Its three tests were run again on a busy machine, with the rest of `group`, and passed. By reading, each machine is asked at most once, so the loop ends, and the further reports are used only if `decide` accepts them all together.
Two older tests now call `demand_every_note`, which makes the same check as the lines that it replaced.
