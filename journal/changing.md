# Changing what is running

## The problem
The groups' addresses were in every front's, ledger replica's and aggregator's configuration, and the planner offered
every configured group and every logged job. Adding a group, upgrading or retiring anything meant editing and restarting
all of them. The design's mechanism, a new offer, was there; nothing could tell the planner to use it.

## Options
These were weighed on paper. Only the chosen one was built.

| Where changes live | Verdict |
|---|---|
| Configurations that are read again | Each change has to reach every machine. A front that missed it refuses a share of all uploads, and ledger replicas that disagree replace each other's offers. An engineer could not retire a job. |
| Entries in the log | Publishes the private network's addresses for good, and adds to what every auditor and measured parser must understand. |
| Groups announce themselves | More measured code, and draining and retiring still need a home. |
| **A directory in the ledger's replicated state** | One write changes everything, and the planner reads it in the same state as the log. Nobody has to trust it. |

- **It only grows**: added, drained, removed, retired. So a change is a merge, which can be repeated, and a lagging replica's
  copy does no harm. The price is that nothing is undone: one adds another group, or creates another job.
- **The first groups stay in the configurations.** Tests give each caller its own proxy to each callee, which one shared
  address cannot express.
- **An aggregator looks at it only when a release needs a group that it has not heard of.** With the file of moves below,
  the measured crates grew by about 110 lines.
- **An upgrade has no state of its own.** It is publish, add and drain, and each step is worked out from the topology and
  the ledger. So there is nothing to clean up after a crash, and the fleet runs the same code.

## A second mechanism, for moved machines
We wanted the directory to carry a replaced machine's new address too. But the ledger cannot be used to find the ledger:
after a power cut its replicas read no state until they have met, and they would dial the old address. So each machine has
a file of moves, read at each dial as `/etc/hosts` is. Host names in the topology would do the same, where there is DNS.

## When a drained group can stop
Later than one would think. Tomorrow's offer named its key before the drain, and a release sums every key of every offer,
replaced or not, since a phone may have used it. Leaving out offers that were replaced before they began would save a
day, but the log does not record when an entry came, so two replays could disagree about a release's keys.

## What went wrong
Both were found by wiping all three of the ledger's disks in the middle of a drain.
- **`drain --wait` never returned.** It waited for releases to be in the blob store, which had lost them after the group had
  handed them over. It now asks the group as well.
- **A retired build was offered again.** The directory had gone with the disks. We had guessed that fronts, which merge it
  back within a second, would be sooner than the ledger's refill. The planner was sooner: it offered the drained group and a
  retired job, which would have kept that group for another week. The ledger now waits 5 s before it refills. That is
  a timer, not a proof, and it needs a front that remembers. Drains and retirements hold no addresses, so they could be log
  entries, which would close the gap and let auditors see them. If we started again we would do that.

The same run showed a loss that has nothing to do with changes, and is there without them: after a power cut has emptied
the fronts' copies, wiping every ledger disk lost releases that were out. Fronts now keep those, and the directory,
[on their disks](retired/refilling-the-ledger.md).

## Measured
Development builds, on a 32-core machine with a load average of 40 to 60 from other work, so the times are rough.
`workloads/upgrade.toml` (then without its fault on group 1): two upgrades at 500 check-ins a second, through five faults that
included a power cut of every machine. Of 30,260 check-ins 30,254 were acknowledged and 6 were told `closed`; all 108
releases came out and no promise was broken. In another run `tally group add` of five replicas took 2.0 s, during which the
ledger's leader was dead, and `tally upgrade` 2.8 s, with a power cut in it.

One 160 s run at that rate had every command in turn: add a group of five, drain and remove the first, retire a model and
a job, upgrade, retire the build, remove its group, and replace a ledger machine at a new address, with six faults among
them. With all the ledger's disks wiped it failed, as told above. With one wiped, which is what the promises cover,
80,207 of 80,221 check-ins were acknowledged, 14 were told `closed`, and no promise was broken.
