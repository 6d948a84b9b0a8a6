# O19: a front with an empty, full disk did not start

Found by the independent review of `998b8ca`.

**How it showed.** It stopped with "No space left on device", although the manual says that it needs nothing from its disk to serve phones.

**Cause.** It had to write the name of its deployment into its folder before it served anyone.

**Fix.** On a full disk it starts without the folder, says so in `tally status`, and claims the folder once there is room. A folder that is locked, or belongs to another deployment, still stops it.

**Test.** `a_front_starts_on_an_empty_disk_that_is_full_and_uses_it_once_there_is_room` in `front`.

**Cost.** None.

## The attempt to break it
By reading only. Only a full disk is excused at the start, and every use of the folder claims it first. Nothing was found.
