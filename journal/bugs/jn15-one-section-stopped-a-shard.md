# JN15: one section that could not be counted stopped its shard for good

[The design of counting](../counting-afterwards.md) noted it. Only a faulty host or enclave can store such a section.

**How it showed.** The slot stayed open, and so did every later one of its shard. The design left that to a person, who had no command for it.

**Fix.** `tally status` names `tally group give-up GROUP SLOT`, which logs just the slot whose count is due as lost. Nodes do not give it up by themselves, since a mended program might count it yet, and a loss cannot be taken back.

**Test.** `stalls::*`, in `ops/cli/tests/nodes`.

## Two more fixes
`give-up` went by the log alone, so it also gave up a sound hour whose triple was only stopped. It now asks every node, and each must say that its enclave has refused those very keys and that slot.

No day's count needs another day's checkpoint, so each day now has its own line of counts. A bad slot holds up only the rest of its day.

**Tests.** `stalls::an_hour_whose_triple_is_only_stopped_cannot_be_given_up` and `stalls::jn15_*`. Both failed before.

**What is left.** The rest of that day waits for a person, as `known_issue_jn15_` shows, and stores keep all later batches meanwhile. Its later hours cannot be counted first, since a token counts where it is first met.
To skip the section would make a release short, and to give up by a timer would lose saved uploads to a bug that could be mended.
A section that ends the enclave [can be given up too](gu1-two-gaps-in-giving-up.md).

## A second reading
"Cannot be counted first" is too strong. Only a cheat's token is in two hours, and either of its uploads may be the one that counts. A state can also close its slots in any order.
The obstacle is the release. An enclave sums only the checkpoint that the range's **last** close names, and that one would lack an hour which was counted after it. So with today's builds, to pass over a slot would lose every longer release that holds it, even where more memory would have counted it.
A fix needs enclaves that go by the close that was logged last, and an agenda and a retention that do too.

## An attempt, which is not in the product
That was built, in 174 lines. A node passed over a slot that had been uncountable for a minute with nobody at work on it, and went on trying it. Counts, releases and retention went by the close that was logged last.
From then on the day's roots had version 2, so that an earlier release would refuse to build on them. A build that could not load one passed over nothing.

In one run, the two hours after a bad one were released unaided, the bad one was then given up, and a later hour was whole. The other four tests of `stalls` passed. No test counted the bad slot after all, which is the case that matters most.

It was left out because it trades a wait for a possible loss. If the bad slot is counted last, its root is the one that a long release needs. A node of an earlier release goes by the last slot, and deletes that root after seven days.
So going back to that release for a week would lose saved uploads. A second copy of the root, under a label that such a node leaves alone, should close that gap, and was not tried.
Even then the bad hour, and every release that covers it, would wait for a person.

## The attempt, landed
Going back to a release that deletes that root stopped being a way out once Raft was gone, so `ff3db2a4` was taken up again. The missing test came first: the bad slot is counted last.

| Test | Shows |
|---|---|
| The simulator's round `uncountable-slot` | Every enclave refuses one slot until a later one is counted. In twelve seeds every release was whole, and each close equalled a plain count's |
| `a_slot_that_is_counted_last_is_in_its_own_release_and_in_a_longer_one` | The enclave refuses the last slot's checkpoint for the long release, and sums the right one, for small and large jobs |
| `a_slot_that_was_passed_over_is_counted_last_and_…` | The next count builds on that root, and stores keep it after its digests are gone |

They found two things, and reading found the first.

- **A count could run for ever without logging.** Whether it passed over a slot was left out of its id, and not out of the comparison before its close. If the bad slot was given up meanwhile, the old task ran on and matched nothing on the agenda. It is in the id now.
- **It changes which use of a token counts.** Two of the first five seeds had tokens, and both failed: a cheat's second upload counted, and its first, in the bad slot, did not. No design can avoid that, since nobody can read the bad slot's tokens. Giving the slot up has the same effect, and loses everybody else's uploads too.
  The judge now takes the order from the ledger's closes. It still demands exactly one of the two, and says which.

The attempt's own test asserted an hour that had no uploads. It saves some there now.

**What is left.** The bad hour, and each release that covers it, waits for a mended program or for a person. Stores keep all later batches meanwhile.
