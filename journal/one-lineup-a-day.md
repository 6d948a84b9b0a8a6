# One lineup a day

`--now` no longer replaces a lineup: see [K11](bugs/k11-a-token-counted-in-two-groups.md).

## The problem
A token picks its group from the day's lineup: the groups that an offer names, with their weights. Groups do not share the tokens that they have
seen, and a replaced offer still takes uploads, so a token can count once for each lineup. We had documented this for days on which the operator changes
the groups, and thought those days rare. They were not. The planner offered tomorrow as soon as one group had given its key, so an ordinary midnight
with several healthy groups could leave several lineups. A test that holds one group back over midnight showed it on the real binaries.

Reading the planner for other ways to a second lineup found these:

| Cause | Why it made a lineup |
|---|---|
| A group is added, drained or upgraded | By design. An upgrade of four groups could make five, since each new group joined as its key came |
| A group loses its disks | It gives up its old key, and the offer dropped the group until the new key came |
| Two builds serve together | The second build's key needs the first as a reader, and was asked for that only after an offer of the first alone |
| A new job, while some key lacks a reader | That key was dropped until its successor came |

## The options
These were weighed by argument. Only the chosen one was built.

| Option | Verdict |
|---|---|
| Give late groups the first hour of the day before | Mends the midnight race, and none of the four causes above |
| Rendezvous hashing | Moves fewer honest tokens. An attacker chooses his nonce, so his token always moves |
| A new group asks the old one whether a token was spent | A second consensus on the upload's path, which fails just when a group is drained for being dead |
| **A day keeps the lineup of its first offer** | Chosen. Weights already worked this way, so one rule replaces that special case |

The first offer waits for every group: until noon of the day before, and in any case for a minute. A group that is later than that sits the day out.
A later offer for the day is logged only if it has a key for every place. Until then the previous offer stays current.

## What it costs
- Adding, draining and upgrading take effect after one to two days. An upgrade takes no longer in all, since the old groups had to run until the end of
  tomorrow anyway.
- An emergency cannot wait, so `--now` replaces the lineup. Our first plan was to mark a day as open to any change. But then an ordinary command on the
  next day would have made another lineup unasked. The directory holds the whole replacement instead, so one `--now` makes exactly one more.
- If a group gives up its key and then dies before it gives another, new jobs are not offered that day until it returns or is drained with `--now`.

A group that loses a majority of its disks still forgets the day's tokens. No release counts one twice, because any release that spans both uses also
spans a slot that is reported lost.
