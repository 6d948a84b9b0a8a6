# AP31: a shared run downloaded no model

**Found by.** An independent test of the fixes for `0a02a54c`, before they were released.

**How it showed.** Three phones of three learnt that their model was retired, and got no other.

**Cause.** The fetch barred the download along with the check-in.

**Fix.** A run that has checked in always goes on to the download.

**Test.** `ap31_` in `sdk`.

**Cost, and what is left.** The issuer can choose when that download begins.
