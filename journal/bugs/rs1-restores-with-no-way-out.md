# RS1, RC1, RS11, RS14: restores with no way out

Found by two independent tests of `0a02a54c`. In each, the operator's disks went back to a backup from before some change, and the witnesses gave the log back.

| Id | The change | How it showed | Fix |
|---|---|---|---|
| RS1 | An upgrade | The serving group was in no folder, and every command refused. No upload was saved again, and releases stayed `open` | `tally group rebuild` makes empty machines at the logged addresses. They log their hours as lost, and serve |
| RC1 | A job with a long list | Nobody had the list, so relays showed no offer. To create the job again changed nothing | After 20 s the ledger leaves such a job out of its offers. The status names it, and a model whose files are lost. To create it again stores the list |
| RS11 | A new gateway key | No front had it, and a third key must wait for a later day. No upload was saved for 42 hours | If no front has the key on offer, `tally gateway offer` takes any that they all have, and first goes back to one that the day names already |
| RS14 | A machine's move | The next `tally machine replace` wrote a `moves.txt` without it, and the group could not start | That command and `machine lost` refuse, and the status fails, if a folder or a running replica of the ledger knows of a move that the topology lacks |

For RS1, `tally upgrade` could have rebuilt the group by itself. But a group that is only switched off still has its counts, and nobody but the operator knows which it is.
For RS14, moves could have gone into the configuration. But a move must work while the ledger is down, since it may be what brings the ledger back.

**Tests.** `restoring::`, in `commands`.

**Cost.** The hours in which a job is left out are marked as missed.

**What it does not cover.** An old `admin/` still drops the marks of machines that were declared lost since. A job whose start was relative, such as `'next hour'`, is another job when it is created again, so the first must be retired.
