# Packages

**The problem.** The only way to get Tally was to build it, and the manual had operators copy binaries and make an account by hand.

**One script, which compiles nothing.** `tools/package` takes a folder of programs. `make dist` gives it the release build, and the test gives it the binaries that the tests
have already built, so the test adds no compilation of servers. We use `dpkg-deb` directly. Debhelper and `cargo-deb` strip binaries by default, and the aggregator's hash is its identity.

**An upgrade of the package would have stopped every group.** It replaces `/usr/bin/tally-aggregator`, and a group cannot start on another build, which could not unseal its data.

| Option | Verdict |
|---|---|
| A package for each build, installed side by side | Clean, but each group would have to be told its build's path, and nothing would stop the removal of one in use |
| Refuse to upgrade on a machine that has a group | Then its other roles could never be upgraded |
| **Before the old aggregator goes, copy it into each machine's folder that relies on it** | Chosen. A chip already prefers the aggregator in its folder |

The test reinstalls and purges the package, and checks the copy. The tarball has no such step, and the manual says so.

**Tried by hand**, at e5df365: the real `make dist`, and then `apt install` of its package in a Debian 13 chroot. The quick start and `tally job try` ran as the account `tally`, and phones checked in from the
JAR, and from the wheel under Python 3.10 and 3.13. The package and the tarball had 30 MB each, the JAR 1.5 MB and the wheel 1.3 MB. The chroot had no running systemd, so the packaged unit was not started.

**No container image.** We had no container engine to build one with, and did not want to ship a file that had never been built.
