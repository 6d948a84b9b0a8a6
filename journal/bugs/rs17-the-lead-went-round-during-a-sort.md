# RS17: on the last endorsed day, the lead went round and no slow draft ended

An independent test of `0a02a54c` found it.

**How it showed.** Endorsers had stopped renewing. A release whose draft took 16 s was not out after 75 s, and the lead had passed 14 times.

**Cause.** From a chip's last endorsed day on, no new sealing key can be spread. Each leader took that for its own failure, and gave way. The next began the draft again.

**Fix.** That failure does not pass the lead on during a sort, as a failed release already did not. Drawing no key at all would keep a leader whose chip alone has run out.

**Test.** None in CI yet: it needs a draft that is slow and never fails. It was played again with a narrow line between two groups. **Cost.** A day's key can be late by one sort.
