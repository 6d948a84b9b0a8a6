# CS30, CS31: the console lacked marks that the API had

**Found by** an independent test of the fixes to marks.

**It showed** as 1.02 for a true 0.3 with no word of `partial_uploads`, and as a total that lacked a third of the phones with no mark.

**Cause.** The page had its own list of caveats, and its own copy of the check for values that a job does not list.

**Fix.** [Both are gone](../the-console-draws-what-it-is-given.md).

**Test.** "each of a release's caveats is shown, in the front's words", and "what the front says that a row lacks is marked".

**Cost.** None.
