# O6: installing a new aggregator stopped the deployment at its next start

Found by the independent review of `998b8ca`.

**How it showed.** After `make release` and an upgrade, the next `tally up` ended with "is sealed to build", and took every role with it.

**Cause.** The first groups ran the installed binary and had no copy of it. Their data can be read by no other build.

**Fix.** An aggregator copies its build to `data/aggregator.binary` when it starts. If it has data, and the installed binary is another build or is
gone, it runs the copy, once that hashes to the build in its note. A replica with no data still runs what is installed, so one that loses its disk
after an installation needs its group's build put back by hand.

**Test.** `mishaps::a_deployment_starts_again_with_its_own_build_after_another_was_installed`, in `commands`.
`a_rebuilt_aggregator_is_kept_from_the_old_builds_data` now damages the copies before it expects the refusal.

**Cost.** A copy of the binary on each aggregator's disk.

## The attempt to break it
A replica that lost its disk after an installation started the new build. That is [O6b](o6b-an-empty-replica-ran-the-installed-build.md). By reading, a copy that is damaged or of another build is never run.
