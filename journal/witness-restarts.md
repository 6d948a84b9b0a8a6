# A witness that cannot trust its own disk

## The problem
A C2SP witness keeps one checkpoint and cosigns only what extends it. Our operator owns the disks, so he can
hand a witness an old one or an empty one, and the witness cannot tell that from an ordinary restart. We ran
the attack on witnesses that trust their disks (`a5_succeeds_against_witnesses_that_trust_their_disks`):
two wipes, one after the other, and a fork had three cosignatures.

## What we do
Every start is treated as a possible loss. The witness asks each peer what it has stored, with a fresh nonce,
and its first cosignature goes only to a checkpoint proven to extend its own disk and the reports of two of the
other three. Every quorum that it was part of has two other members, and any two peers include one of them.

A witness reports what is on its disk even while it doubts it, and "nothing" is an answer. Otherwise four
witnesses that start together would wait for each other for ever. A report is signed under its own label, so it
is never a cosignature, and it carries the log's signature, so a liar needs the operator's help to invent one.

## Options
Except where a result is given, these were weighed on paper and not built.

| Option | Verdict |
|---|---|
| A new key after a lost disk | Does nothing for an old disk, which nobody notices; and the keys are in every phone. |
| Adopt the largest report | A longer fork is the largest report. |
| Wait for two equal reports | Honest peers are often at different sizes, and then it may never come. |
| Fetch tiles and compute the proofs in the witness | The witness would need the ledger to be up and serving, while the ledger publishes only what is witnessed. |
| Several proofs in one request | Stateless, but no longer the standard protocol. |
| Extend every report heard | Built as a mutation: one peer that holds a fork blocks the restart for good, and two tests fail. |
| **Answer 409 with each size still to be proven** | Chosen. To the log it looks like a witness whose size it guessed wrongly. |

## The liar
An honest peer can hold a fork, if the operator showed it one, and a dishonest one can report any that the log
signed. So no single report may be insisted on, and nobody may be able to strike one off:

- Sizes are asked for in rising order, and then round again. A failed proof only moves on to the next size.
  Remembering "this report failed" would give a neater 422, but the endpoint is public, so any stranger could
  strike off the honest reports with junk proofs. Only successes are remembered.
- They are remembered for each checkpoint, at most 16, and the smallest gives way. Replaying old checkpoints
  cannot push out the newest.
- The witness goes on asking the third peer after two have answered, and says 503 while that answer could
  still change the verdict. A peer's first answer is final, so it cannot keep moving the target.

## What we saw
- `tests/judge.rs` tries 234,256 cases: eleven things that the disk and each peer might hold, none to three
  peers answering, four first guesses. The witness cosigns exactly when it should, in at most 5 requests. An
  ordinary restart takes 1.
- A5 over sockets: three witnesses in turn, each with an intact, old, corrupt and empty disk, fed genuine old
  reports and a longer fork. The fork keeps the one cosignature it began with. The test fails if the nonce is
  left out of the signature, if one report is enough, or if reports are heard but not held against the proof.
- Four witnesses started together were all ready in 4 to 56 ms (20 runs, median 55; one process, loopback, a
  development build on a busy machine). That is one 50 ms pause before asking again.
- Our client had sizes 3, 300 and 300,000 cosigned by `aics-witness` 0.1.0, following its 409s, and
  `tools/check-tlog` accepted those 300,000 entries' tiles with that cosignature and one of ours. This was one
  run by hand; the test suite does not repeat it.

## Limits
- **It is not true that any number of wipes, one at a time, is safe**, although the argument above invites
  that reading. It protects a checkpoint from the moment that three witnesses hold it together. An operator who
  collects one cosignature, wipes that witness, lets it catch up with peers that never saw the checkpoint, and
  does the same to two more, has a quorum that nobody remembers, and can then fork it. The test
  `known_issue_jo7_*` does so. That takes more than the
  one lying or forgetting witness that P4 allows. To close it, a witness would have to lodge each checkpoint
  with its peers before cosigning, and track their restarts: a consensus protocol among the witnesses, on every
  append. We did not build that. The real defence is that witnesses are run by different parties.
- A log must follow the 409s with the same checkpoint. One that sends a newer checkpoint with every retry may
  not get past a restart while the peers are at different sizes.
- Reports are our addition. Another implementation can be in the policy, but is a peer that never answers.
- A renewed cosignature is not written to disk, so after a restart time can fall back with the clock, though
  not to before the stored checkpoint's first cosignature. Within one run it never went back, which also meant
  that a clock that once ran ahead stayed ahead. Two such witnesses ended a deployment: see [wrong clocks](wrong-clocks.md).
