# A cold start consults the witnesses

## The problem
Five bugs had one cause: a cold start went by the group's disks alone, and a disk cannot show that it is an old copy.
It waited for a person when it need not ([V8](../bugs/v8-one-replica-does-not-return.md), [R4b](../bugs/r4b-a-restart-beside-a-hung-disk.md)). And old memberships let it go on without the only good disk
([K5](../bugs/k5-a-good-disk-was-set-aside.md), and what [M2](../bugs/m2-a-lost-machine-came-back.md) and [O1](../bugs/o1-a-replaced-machine-woke-up.md) left). The witnesses knew better, but were asked only after the generation had begun.

## The options
| Option | Verdict |
|---|---|
| A new register of generations, as R4b's page proposed | It mends R4b. It cannot mend V8, where a disk goes back within one generation |
| Start, and take it back if the witnesses object | A generation's log outranks the good one, so each rule of a cold start would need another case |
| **Compare the best log with the watermarks, between the promises and the beginning** | Chosen. The register exists, and no receipt leaves without it |

## The rule
The coordinator copies the best log, so the peers' protocol is unchanged. It need not apply the log's tail, since a watermark is written only after a command that names it has been committed.

- **A start that does without a machine** asks three witnesses, and waits if the log lacks what one holds. `tally machine lost` overrides that.
- **A start that the disks would not allow** is *fenced*. It needs a majority of whole disks, all four witnesses and the ledger. An absent member is given 30 s first.

The first design of a fenced start only read three witnesses. That loses no receipt. But if one disk is old, the absent machine may hold a commit that got no receipt, and any later sight of it would cost the open hours, against P1. Each way for it to be seen got a defence.

| It turns up | Defence |
|---|---|
| At the fourth witness | All four must answer |
| In a write by a machine that was only frozen | Each register is sealed by compare-and-swap. The seal keeps the position, so a start that then fails leaves the evidence as it was. Writing the new generation's own watermark would not |
| As a release's entry | The start logs its first watermark and reads the ledger up to it. A release's entry is now fenced by watermarks, as some closes were |
| On the absent disk, at a later cold start | The generation's tag says that it was fenced, and commits that it left behind then show no loss |

A seal is a write, so it would have made a restored keeper [vouch](../bugs/k22c-no-witness-remembers.md). One of its bits says whether the keeper did before.

## Tests
`v8_*`, `r4b_*`, `k5_*` and `m2_*`, in `accidents`, on real processes. O1's rest takes the same path as M2's, and has no test of its own. The model in `lab/model-check` has no record, so the fences rest on the argument above, and no test times a write against them.

## Cost
A start without a machine needs three witnesses before Raft forms, and not only before its first receipt. After a true restore it waits for a dead machine until that is declared lost.
With a witness down too, V8 and R4b still wait for that witness or for a person. A generation's number must stay below 2^48, which is the year 10889.
