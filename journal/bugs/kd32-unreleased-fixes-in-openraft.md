# KD32: openraft has fixes that are in no release

A review of `0a02a54c` found fixes after 0.10.2 on paths that Tally uses: a snapshot that is installed over a conflicting tail, and a core that waits although work is ready. 0.10.2 is still the newest release.

**The tail.** 0.10.2 drops a conflicting tail only if it reaches the snapshot's last index. Tally's store does not rely on that: `Log::rest_on` drops any log that lacks the checkpoint's last entry, at every start, and `Entries::push` drops all before a gap.
`kd32_a_checkpoint_replaces_a_conflicting_tail_for_good`, in `replica`'s `group`, tries a short tail and a long one. It passed with no change.

**The wait** was not reproduced, and by a reading of 0.10.2's `runtime_loop` it breaks no promise. The core blocks in one place, and sets its heartbeat and election deadlines just before. Any message or deadline has it go through all its queues again.
Tally's leaders send a heartbeat every 75 ms, and its followers time out within a lease. So ready work waits no longer than that, and a wait changes nothing that is stored or committed. The third fix saves one backoff, which here is at most 100 ms.

So KD32 is no longer a known issue. The next release is still worth taking, with a run of the simulator.
