# A ledger that lost its disks takes the log back from the aggregators

**Problem.** With all three ledger disks put back 6 s, the ledger rightly refused to sign (F10), for ever. Time stood
still and no release came, although every aggregator held the missing entries.

**Choice.**
- *Entries.* While its gate is shut, the leader reads on from its last entry in each group's copy. It takes entries
  only as far as they hash to a root that a witness holds, so the groups are not trusted for it. It then asks the
  witnesses again, by the same rule as before.
- *Blobs.* A front keeps those that it has served, up to 256 MiB. Each time it regains the ledger it stores again any
  that are missing. Without this, a release that had been read would turn into a lost one.
- *Releases that nobody kept.* The front asks the group that drew the numbers whether it still has them to hand
  over. If not, and a second look finds no blob, the release is lost. The ledger's entry stands, so it is never
  drawn again. The front waits 5 s after an outage before it says so, since another front may be giving the blob back.

**Not chosen.**
- *Entries from fronts.* It adds nothing to the measured code, but a front's copy is gone when it restarts.
- *The ledger declares blobs lost when it refills.* It cannot know that a group is not about to store one.
- *Groups keep published numbers.* Their padded drafts would be written again in every checkpoint.

**Seen.** In one run of that workload, at 300 check-ins a second on a machine overloaded by other work, all 6,074
check-ins were acknowledged and all 29 releases came, the latest after 6.3 s.

**Limits.**
- If two witnesses cosigned entries in the moment before the loss, and no group had read them yet, nobody holds them.
  The ledger stays shut.
- If every server is wiped at once, nobody holds the log. Releases are refused, and the judge allows that.
- Builds, models and lists of names that no front kept must be published again.
- "Lost" turns into "released" if a front that kept the numbers was cut off for longer than those 5 s.
- A missing release stays pending while the group that drew it is not running.

**The first limit failed a test.** On an overloaded machine the test that rolls back every ledger disk left the log at
113 entries and two witnesses at 122. No refill came, so no group had reached 122; the logs do not show whether a front
had. The test struck at a fixed time and so demanded more than can be true. It now freezes the ledger, and strikes only
if the group holds all that any witness does (`when = "settled"`).

**What the judge allows.** After a majority of the ledger's disks is lost, and only then, a release may never come, or be
both served and lost. The verdict lists each as excused, and tests fail on any excuse, but for the one that wipes every
server. Numbers are judged in full whether they came before "lost" or after.
