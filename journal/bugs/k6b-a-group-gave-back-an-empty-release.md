# K6b: a group gave the ledger an empty release that it had never kept

**How it showed.** The attack `releases::a19_` failed now and then: in 10 of 42 runs, with fourteen at a time. In it the operator logs a charge of his own, whose numbers have the hash of an empty file.
The group then stored an empty file in the ledger, and the test's gateway, which demands that only releases leave a group, stopped.

**Cause.** Since [K6](k6-a-release-was-called-lost.md), a leader asks every three seconds which releases the ledger lacks. It joined the pieces that it kept of each, and gave them back if the hash matched.
No pieces at all match the hash of an empty file. The attack failed only when such a look fell within its last moments. No numbers left the group, and a front would have refused the file as unattested.

**Fix.** A group gives back nothing of which it keeps no piece (`aggregator-host/src/releasing.rs`).

**Test.** `a_group_gives_back_no_release_that_it_never_kept` in `attacks` waits for the look, so it fails every time without the fix. The attack itself is unchanged, and passed 48 of 48 runs, with twelve at a time.

**Cost.** None.

## The attempt to break it

By reading, and by running its test again. Nothing was found. A true release is never empty, so the new condition keeps none back.
