# O6b: a replica that had lost its disk ran the installed build

**How it showed.** A newer aggregator was installed, and a replica of a first group then lost its disk. It started the newer build, which its group refuses.

**Cause.** A first group's build was recorded only beside its data, and was lost with it. A machine that was replaced never had that record.

**Fix.** `tally init` puts the build in the folder of each aggregator's machine, as `tally group add` and `tally upgrade` already did for later groups. So the build is in the
operator's copy too, from which a replacement is made. The replica could not keep it there itself, since under systemd it may write only to `data/`.

**Test.** `mishaps::a_replica_that_loses_its_disk_after_an_installation_runs_its_groups_build`, in `commands`. The three tests of what a folder does without a build of its own
now take that file out first.

**Cost.** The first build is chosen by `tally init`, which has the new option `--aggregator`, and no longer at the first start. Each aggregator's folder holds a copy of it.

## The attempt to break it

By reading, and by running its test again. Nothing was found. The three tests that take the folder's build out first assert what they did. The two changes to the tests in `operating` only name a process more exactly, and wait for ports to be free.
