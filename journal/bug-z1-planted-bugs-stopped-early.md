# Z1: `make planted-bugs` stopped after 14 of its 54 bugs

**How it showed.** The run stopped with "it does not build". With the files restored by hand, 52 bugs were caught. `token-before-fsync` did not compile,
and `partial-left-out` broke other checks than the one that it named.

**Cause.** The patches had no context, and each was undone by applying it in reverse. A line that a patch only removed came back at its old line number,
which the code had long since left. `make test` checked only that the patches applied, which such patches nearly always do.

**Fix.** Every patch has context, and `planted-bugs/run` puts back copies of the files rather than reversing the patch.
`token-before-fsync` is planted in the issuer's new code. `partial-left-out` changes only small jobs, whereas `acknowledged-counted` reads the list of a large one.
It now names `noisy-totals`, which it broke in 72 of 93 cases.

**Test.** `every_planted_bug_still_applies_and_names_what_catches_it` refuses a patch without context.

**Cost.** A patch now goes stale when a line near it changes.

## The attempt to break it

`planted-bugs/run --simulator` planted and removed six bugs in a row, beginning with `inherited-frame-not-synced`, whose removal used to spoil the copy. It caught all six.
**The whole of `make planted-bugs` has not been run since.** Most of the newer bugs were planted once by hand.
