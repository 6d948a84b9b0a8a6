# KD37, KD38, K23b, Z2, Z2b: excuses were wider than their faults

**Found by** an independent reading of `0a02a54c`. Someone who wrote none of the excuses then went through all three judges.

**How it showed.** In `promises/check.py`, one loss of a group's disks, at any time in a run, excused any number of second charges, and every reuse of a token at that group. The other judges had narrower forms of the same.

**Cause.** An excuse asked whether a fault had happened, and not whether it could have had this effect.

## The fix
| Excuse | It now takes | Changed in |
|---|---|---|
| A second draw of a release | A loss for each draw, after the release was due, of a group that closed one of its slots. In `tally check` and `outside/`, also before that entry was first seen | All three |
| A token counts twice | A loss of its group between the uses. On nodes, also a lost slot between them | `check.py`, `outside/` |
| An upload is refused and also taken, or an honest one is refused | A loss of its group between its own tries. For the second, another use of its token too | `check.py` |
| A closed slot takes more | A loss of its group between the two uploads, for each late one | `check.py` |
| A release is lost | A loss before that answer, and no newer slot that the group closed whole before the lost one | `check.py` |
| Totals lack a saved upload, where the list of uploads is lost | No loss excuses that any more | `check.py` |
| An hour's slack under wrong clocks (KD37) | A clock that is fast at that moment, or was within the hour | `check.py` |

**Tests.** `kd38_a_loss_excuses_one_later_draw_…` in `checker`, four doctored records in `outside/`, and four in `check.py --doctor`, which put a loss at a time that explains nothing. The old Python judges let all eight through.
In `check.py`, the changes for tokens, closed slots, totals and clocks have no doctored record. **Cost:** none to the product.

**Wrong guesses.** We first wanted a second draw to need a slot that was logged as lost. But a group that goes back to a moment between a close and its draw loses no slot.
We also took every loss for an instant, and *rivals* then failed 149 times. A running copy of a group is a fault for as long as it runs, so its record now has both ends.

## What stays, and why
| Id | Excuse | Verdict |
|---|---|---|
| KD37 | On nodes, a `saved` upload gives way to another with its token | It needs that token, day and an earlier or equal slot, and the rival counted or lost. That is D26 exactly |
| KD37 | An honest upload is `refused` once its slot is due | It needs the close on the ledger, and no count. Whether a slot waited out an outage is judged by `no-day-lost` |
| KD38, K23b | A charged release stays `pending` | It needs a loss after the release was due, and that group's report of one of its slots. That group must be [its coordinator](k23b-the-judges-excused-a-stuck-release.md#which-group-drew-it). **No run calls `tally release give-up`**, so a judge that demands a final answer fails such a run, and ours list it |
| K23b | `lost` beside numbers, once every disk is lost | That run fails as beyond repair |
| Z2 | Slots that a group acknowledged before it noticed a rollback | They must be logged as lost, and have begun before the ledger showed the group back. Clients cannot see more |
| Z2 | The measure of recovery does not see a trickle | Unchanged. `receipts-resume` in `check.py` demands receipts in every two seconds, and `play.py` forty in a row |
| Z2b | An early `closed` from a key that came back | It needs that key and slot, logged as unused, and two losses of that group in the right order |
