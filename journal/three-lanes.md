# Three lanes of tests

## The problem
CI failed by chance. Of the last five runs before `259f7c71`, four failed on a test that then passed. About 780 tests drive the real programs, so for one bad run in twenty each may fail once in 15,000 runs.
We reckoned that each failed once in 1,100, which mending them one at a time would not cure. By reading, the failures had five kinds of cause.

| Cause | Seen in | What was done |
|---|---|---|
| Cores are shared. `tools/pin` put about three tests on each, and `threads-required` reserves a place but no core | CI3, FL12 | The lanes |
| A fast clock outruns starved servers | CI2, FL5, three fleets | Every such test has cores of its own |
| A test assumes a state | FL7, FL10, FL14 | The stages of nodes wait until they have settled. Raft's and the commands' do so only where a failure showed the need |
| A test races a real timer | FL15 | Nothing yet: see below |
| Noise | CI1 | A new statistical assertion states its chance. The old ones were not gone through |

One more was [a stall of the ledger under a test's clock](bugs/fl16-a-jump-between-two-readings.md).

## The lanes
Tests that only compute run beside the compilers, where they fill the wait for the slowest stage and can starve nothing. Tests that wait on conditions run next, one to a core. Tests with deadlines run last.
`tools/own-cores` gives each of those three cores under a file lock, and `outside` and the taint check take theirs in the same way, so they no longer need a step of their own.

## Options that were not taken
- **Pacing every fleet.** A paced clock stops while the servers owe anything. A fault's length is on that clock, so a fault that stops the ledger would never end, and pacing would have to pause during each. That replaces some forty
  fault tests by others, in the week in which they changed core. Cores of their own remove the starvation, and leave the tests as they are.
- **The real `silence_ms` under a test's clock.** A test's nodes take a peer for dead after 3 s, and not 60. But that one setting also times their repairs and the upkeep of keys, and a fleet's hour lasts a second. It must be split first.
- **Cores by nextest's slot number**, with no locks. That is simpler, but every test would need the same number, and the crowds of real phones need twelve.
- **Two cores each**, so that sixteen run at once. The demo uses 1.7 on average, and more in bursts.
- **A gate that pauses each new test's servers at random.** Its `SIGCONT` would end the pauses that a test makes itself. A new test passes twenty times instead.

[The record of runs](runs-of-ci.md) has the times.
