# AP14: an opt-in that failed took effect at the next launch

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** With 200 KB free `optIn` threw, and the next launch uploaded.

**Cause.** The mark was written before the state, and a phone with no state goes by the mark.

**Fix.** The mark is taken back if the state cannot be written.

**Test.** `ap14_` in `phone`.

**Cost, and what is left.** Nothing.
