# H10: a damaged file stopped the SDK, and a missing one reset its protection

Found by the independent review of `998b8ca`.

**How it showed.** After one flipped bit in the state file's padding, opening threw at every launch. A phone whose checkpoint was missing uploaded
under a history that it had proven to be a fork, and one whose state was missing spent a job's budget twice in a day.

**Cause.** Damage was an error, and a missing file was taken for a new phone's. Nothing was stored twice.

**Fix.** The checkpoint has a copy, and an opt-out has a file of its own. The state is written before the first checkpoint, so a checkpoint without
a state proves a loss. The phone then takes the checkpoint's day as used, and its meter as wiped. Only the loss of both copies of the checkpoint is still an error.

**Tests**, in the phone's `crashes`: `a_phone_that_loses_any_one_file_goes_on_with_no_fresh_budget_and_no_other_history` and
`an_opt_out_outlasts_the_loss_of_any_one_file_and_so_does_opting_in_again`. They replace a test that expected damage to stop the phone.

**Cost.** One more small write for each view. A phone that loses its state loses its waiting events and its tokens, and tells jobs nothing for 30 days.

## The attempt to break it

By reading, each file was lost in turn, also between the writes of the checkpoint and its copy, and after an opt-out. None gives a fresh budget or an older checkpoint than one that was relied on.
