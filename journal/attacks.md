# Attacking the whole system as its operator

**The problem.** Each defence had a test beside its own code, written by its author against stand-ins for the rest. Nothing
showed that the real processes, wired together, keep the promises against someone who owns them.

## How the operator is built
The tests use no switch in any binary. Two pieces do most of the work.
- A **gateway** between each group and the ledger. Numbers can leave a group only that way, so "nothing leaked" is a list
  that stays empty. It also holds entries back and shows false ledgers, which stops a release at any step with no sleeping.
- **Clones** are copies of three machines' folders, chips included, at another loopback address.

For A18 we could have compiled a second aggregator that dumps its input. We log a copy with one byte changed, run it as a
second group, and let the test itself ask for partials under that measurement, since a logged build can be any program.

## What they found
**A phone's daily cap could be spent without limit in one day (A20).** Days are witnessed days, and the phone's clock only
refused views from the past. Whoever can race the witnesses' clocks withholds the receipt, jumps a day, and the retry seals
a new upload under a fresh allowance. Warnings are sent once, but a job that counts check-ins gets the phone's own columns
every time. The test got five uploads from five jumps while the phone's clock stood still.

| Option | Verdict |
|---|---|
| Call a witness with a wrong clock a liar | True, but a clock can be set over the network without touching its witness |
| Limit witnessed days to the time that has passed on the phone | Keeps phones with very slow clocks, but needs more state, and a rule for clocks that are reset |
| **Refuse a view over 36 hours ahead of the phone's clock** | Chosen. It mirrors the rule for stale views. The test now gets two uploads |

The price: a phone whose clock is over 36 hours slow stops uploading until it is set, as one that fast already did. Two tests
of the phone had promised that a clock at 1970 is harmless, and now say 36 hours.

**Checkpoints of equal schedules stopped being equal in size**, by 1 or 2 bytes, when bookmarks were added: a random
generation was encoded as a varint. That leaked nothing, but with a tolerance the tests could miss a real leak of a byte.
So a group's history now has a fixed size, about 4 KiB, and the comparison stays exact.

**Engineers are served a forged release (A25).** The true numbers stay in, so privacy holds, but `release` entries carry no
quote. It is in the threat model, with three things found by reading: a phone accepts any logged offer for the hour, the
size of its last checkpoint can identify it, and a sparse job's memory grows with the cohorts seen.

None of A1 to A19 succeeded.

## Wrong guesses
- *Clones fed different uploads race to release (A12, A13).* They never get that far: only the clone whose random mark is in
  the ledger's `close` will draft. To see a real race, the tests clone again between the close and the draft.
- *A genuine disk from another clone is taken in (A22).* It unseals, but the cold start sees two histories, sets one aside
  and gives up the open slots.
- *A longer fork is always provable (A4).* Ours was refused, but only as unwitnessed. A consistency proof leaves out the old
  root when the old size is a power of two, which is the likely cause. The test now forks at the same size, which is always provable.
- *The losing clone always reports the slot lost (A12).* That wait timed out once, with four clusters on two cores. By the
  code, a group does not repeat what the ledger already says, and the test let a third clone say it first. It now waits for the loser.

## Do the tests bite?
We removed or broke 25 defences in three builds, and ran the tests aimed at each. All 29 failed, each at a check on its
own defence. Four (A2, A22, A23, A24) failed by waiting in vain for a complaint, before their last check. Of the other two
tests, A20 failed before its fix, and the one on `Debug` is decided by the compiler.

All 31 took 85 s pinned to two cores of a machine with a load average of 70 to 96 (one run, development build).

## Not covered
The P7 comparison leaves out manifests, the sizes of Raft's messages, and log lines about elections and retries: all differ
between any two runs. An upload key cannot be planted, so it is sought by trying every 32 bytes of one replica's disk, and not
in traffic.
