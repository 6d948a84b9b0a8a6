# What lost disks excuse

## The problem
Once any majority of disks had been lost, the judge accepted every later release as `lost`, and said nothing about it. A
history in which only the ledger had been wiped still passed after 77 of its 80 releases were edited to `lost`. No judge
looked at `closed` receipts at all, though a phone that gets one throws its day away.

## When does a loss end?
A group that returns cannot tell when its disks were lost, so it gives up every slot that has begun. The judge therefore
needs the moment at which the group was back, as clients can see it. These options were weighed on paper, and only the last was built.

| The excuse ends | Why not |
|---|---|
| When the fault is undone | The group reports its loss seconds later, and on a fast clock that is several slots |
| At the group's first receipt afterwards | A front's watermark can reveal the rollback after that receipt |
| A fixed time later | It would depend on the machine's speed, and ten seconds is most of a short run |
| **When the ledger shows the group closing a slot that began after the fault** | Chosen. A group logs nothing while it suspects a rollback, so this close proves that it has settled the matter |

A front that was cut off extends the excuse until it returns, since it may hold the only watermark. In every case the
group itself must have logged the slot as lost. The ledger's disks never hold counts, so their loss excuses only numbers
that were already due and charged. To judge any of this the history now records the protocol clock.

## Results
At `4b7ff08` the same edit fails `releases-arrive` 71 times. The other 6 releases were due before the ledger was wiped, and
the verdict lists them. The judge in `outside/` already ended a disaster at the harness's own `recovered` event. It was too
lenient about the ledger and listed nothing, and now follows the same rules.

## What `closed` must mean
The slot is past its grace or was lost, the ledger has its close, and no upload that is first sent afterwards is saved in it.
We had also wanted "an upload that was only ever told `closed` is not counted". That is false: a front may send one batch
to two replicas, and pass on the answer to the copy that came just after the close.

## Two excuses were still too wide
An independent check found a run in which a group lost its open slots a second time, and the judge passed it. The excuse ended at the first close of a
newer slot, and there that close was the second, false report itself. It now ends at the group's first report of a loss too. The extension for a front that was
cut off is gone, since [late evidence no longer costs later slots](retired/one-rollback-costs-slots-once.md). With the bug planted again (`loss-reported-twice`), the same
workload breaks `releases-arrive` 7 times and `closed-was-true` 453 times.

An upload was allowed to be missing from an unconfirmed slot if any one front had been silenced. The promise is narrower: every front that knew must have been silenced,
and the group must have logged nothing since. The judge now demands both, with two allowances, since it sees only what clients see. For two seconds after a receipt, perhaps only
one front knows of it. And the first watermark to appear after a receipt may have been taken before it, so it takes two to prove that the ledger knew.

## Left open
A group that acknowledges uploads for a long time before it notices a rollback is excused for those slots too. With a slow
clock the excuse can also reach two slots beyond the last that was really lost, if the group logs them as lost.
