# A restored group must prove that its view of the ledger is fresh

The wait for fronts and the mark `unconfirmed` have been [replaced](../bugs/k2-a-rollback-went-unseen.md) by a watermark at the witnesses.

**Problem.** Two accidents gave wrong answers when all of a group's disks were restored from a backup.

1. The group served uploads as soon as Raft had a leader. Until it had read the ledger, it said `saved` to retries for hours
   that had already been released without them.
2. With its only front cut off, it closed its slots two seconds after recovering. Nobody had shown it a watermark by then,
   so a short release passed for whole.

The tests `f13_` in `crates/cli/tests/accidents/rollbacks.rs` stage both. The first three failed before this change.
Under load (`crates/cli/tests/fleet/rollbacks.rs`), the old code left 92 and 116 acknowledged uploads out of their releases.

## A fresh view

| Option | Why not, or why |
|---|---|
| Wait for two seconds of contact with the ledger, as closes did | It is an argument about timing. A ledger that was paused or restarted serves its old checkpoint first |
| Wait for witnessed time to pass the host's clock at the start | It trusts a clock, and waits up to five minutes for the next cosignature |
| **Log a nonce, and wait to read it back** | One append. A witnessed checkpoint that holds the nonce is newer than the start, and so is its time |

The nonce needs no entry of its own kind. Each cold start already names its generation at random, so the generation's first
watermark serves. The check is in the state machine: `count` says "retry" until a `Follow` has brought that entry.

The price is that a group which cold-starts while the ledger is down takes no uploads until the ledger is back. Phones retry,
and [their slots wait for them](grace-counts-time-in-service.md).

**What else can a restored group answer before it has read the ledger?**

| Answer | Safe? |
|---|---|
| `saved`, or `refused` for a spent token | No. Both wait |
| Freezing a slot; logging `frozen`, `lost` or `unused` | No: the last two depend on the time. All wait |
| `closed` | Yes. A slot that is closed in a backup was closed in all that followed |
| A partial | Yes. It covers only slots frozen under a mark that the ledger holds, and frozen counts never change |
| A draft, and its `release` entry | Yes. If the lost history was charged first, this entry has no effect and its numbers never leave |
| A key | Yes. If the lost history had made another for that day, that one is reported unused or lost |

I first held back `closed` as well. That gained nothing, and broke the attack test A10, which rightly expects it.

## Watermarks in the ledger

While uploads arrive, the leader logs the watermark every ten minutes of witnessed time. That is at most 144 entries of 18 bytes
a day for each group. The entry tells the public how many batches a group committed, which its host and fronts know anyway, and
nothing of what they held.

Another generation's *first* watermark causes no doubt, since it acknowledges nothing.

## Waiting for the fronts

The group must know whom to wait for.

| Option | Why not, or why |
|---|---|
| List the fronts in the aggregator's configuration | It goes stale, and a front that restarted would answer to its name though it remembers nothing |
| Take the first front that speaks for all | Each front learns the group's watermark four times a second, so this is nearly enough. It misses the last quarter second, and a front that was itself cut off |
| **Keep the fronts in the replicated state, each under an id drawn when its process starts** | It needs no configuration, and a front that has lost its memory cannot vouch. It costs one command for each front and hour |

After a cold start no slot closes until each of those fronts has spoken, or for an hour. Slots that had begun by the start then close as
unconfirmed. A front is forgotten once every slot in which it was heard is closed.

So a power cut of the whole site marks its two or three open hours as unconfirmed, though nothing was lost. That is the truth: with
no memory outside, it cannot be told from a rollback. Fronts could write their watermarks to disk, but would always be a moment behind,
and a restored site restores their disks too.

A watermark that arrives late used to cost every slot that was open on its arrival. Now it costs only those that had begun at the
cold start, since the lost history cannot have counted for later ones.

**Left open.** A front that first spoke after the backup is not waited for. If only such fronts carried the lost uploads, all within
ten minutes, and none reaches the group in time, the release is short and unmarked.
