# CN10: commands succeeded though their output was lost

**Found by** an independent test of `0a02a54c`.

**It showed** as exit status 0 from `tally schema show > /dev/full`, and from every other command that prints text or JSON.

**Cause.** The macro that prints passed over every error, where it meant to pass over a reader that has gone.

**Fix.** It remembers any other error, and the command fails when it ends. An audit exits 2. Stopping at once could have left a change half made, or ended `tally up` over a full log.

**Test.** `a_command_whose_output_is_lost_fails`.

**Cost.** None.
