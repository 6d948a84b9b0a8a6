# CS6: the command line took an interval's upper margin for both

**Found** by an independent test of `0a02a54c`, in the console. `582 ± 1,329` stood for 400 to 1,911, and its difference from 220 (125 to 317) was "within noise".

**Cause.** `tally release get`, its `--compare` and the trial used only `high − value`.

**Fix.** A lopsided interval is printed by its ends. A difference of counts takes each end from the ends that push it that way, as a difference of rates did. That one reads `+362 (+155 to +1695)`.

**Test.** `a_lopsided_interval_is_given_by_its_ends_and_so_is_a_difference_of_two`. **Cost:** wider tables.
