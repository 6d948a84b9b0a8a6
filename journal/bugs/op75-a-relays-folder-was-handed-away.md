# OP75: no rotation once a relay's folder had been handed away

Found by an independent test of `ae1dd5fa`.

**How it showed.** A deployment of `0a02a54c` had given its relay's folder to another party, as the manual advises, and kept no copy. After the upgrade `tally role-tokens add` could not read that folder, so neither TLS nor any rotation could begin.

**Cause.** That step gives each relay a key for its status port, and took every folder to be there.

**Fix.** Such a relay gets no key. Its status is read in plain HTTP, with no token, and `tally status` says so, as for any relay that [another party runs](op50-what-tls-broke.md).

**Cost.** None.

**Test.** `op75_`, in `commands`, failed without the fix.
