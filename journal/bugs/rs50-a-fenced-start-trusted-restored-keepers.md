# RS50: a fenced start trusted restored keepers

Found by an independent test of V8's fix.

**How it showed.** One aggregator and the keepers were restored, and the good disk came 45 s late. The group had gone on without it, and 21 of 28 saved uploads were missing. Before that fix it waited, and lost nothing.

**Cause.** A fenced start believed keepers that had only their disks to go by, and merely marked the hour.

**Fix.** It needs two that [vouch](k22c-no-witness-remembers.md).

**Test.** `known_issue_v8_*`, in `accidents`, which demands the wait before it fails as expected.

**Cost.** V8 stays open after a power cut that takes three keepers too. The group then sees just what it sees in this story, so no rule can go on safely.

**A second reading.** After that power cut, the argument stands: the two histories differ only on the absent disk. To go on and mark the hour is what caused this bug.
The README's other case, a keeper that is down, is not shown to be impossible. The start needs all four so that a write which the absent machine has in hand cannot later pass for a loss. It could instead log that this generation's later watermarks mean nothing. That was not built.
