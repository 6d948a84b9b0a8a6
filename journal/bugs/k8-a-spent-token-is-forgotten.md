# K8's rest: a spent token is forgotten with its group's disks

This bug is open. Found by the attack A30.

**How it shows.** A token counts, and its hour is released. The group then loses most of its disks. A cheat sends the token again in a later hour of that day, and it counts in that hour too. No one release has both, since any that spans them is lost.

**Why it is not fixed.** Only the lost disks knew which tokens were spent. The new group sees the same bytes from a cheat as from a phone that has not uploaded yet, so it must take both or neither.
Taking neither would lose the rest of the day for every honest phone, to stop one more upload from each cheating account. Keeping the spent tokens elsewhere would only name more disks whose loss does the same, and the issuer's register, which has eight copies, is such a case. Neither was built.

**Test.** `known_issue_k8_*`, in `attacks`.

**A second reading.** The only store that is promised to outlive a group's disks is the log. It could hold each closed hour's tokens, but at the required load that is 260 million a day, for ever, at every phone's auditor and in every role's memory.
A hash of them would not do, since the new group must tell of each token whether it is among them. A filter would refuse some honest tokens, which D26 forbids.
So there are three ways: that log, no uploads for the rest of the day, which breaks D9, or this bug, which D26 states as its limit. No release counts a token twice, and no phone's budget is exceeded.

**The two histories.** In each, one upload counts in the first hour, which is released. Every disk of the group is then lost, and an upload with the token T arrives.

| | The first upload's token | The right answer |
|---|---|---|
| 1 | T | `refused` |
| 2 | Another | `saved` |

The log, the keepers and the release hold only hashes, counts and noisy totals, and the issuer never saw either token. Nothing that is left can be tested against T, so the group must give both the same answer.
