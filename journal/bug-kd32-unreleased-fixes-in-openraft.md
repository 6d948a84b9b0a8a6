# KD32: openraft has fixes that are in no release

A review of `0a02a54c` found fixes after 0.10.2 on paths that Tally uses: a snapshot that is installed over a conflicting tail, and a core that waits although work is ready. 0.10.2 is still the newest release.

**The tail.** 0.10.2 drops a conflicting tail only if it reaches the snapshot's last index. Tally's store does not rely on that: `Log::rest_on` drops any log that lacks the checkpoint's last entry, at every start, and `Entries::push` drops all before a gap.
`kd32_a_checkpoint_replaces_a_conflicting_tail_for_good`, in `replica`'s `group`, tries a short tail and a long one. It passed with no change.

**The wait** was not reproduced, so it has no trigger and no test. Take the next release, and run the simulator on it.
