# Where nodes seemed worse than Raft

Three observations stood against making nodes the only core. They were traced while Raft was still there to compare, with debug programs on four cores of a machine whose load was 65 to 90.

| Observation | Cause | Verdict |
|---|---|---|
| Nodes refuse more late retries, such as 129 against 56 | Raft closes each slot two real seconds late | No fault |
| The scenario `outages` of `promises/` once never caught up | A backlog made load of its own | It holds |
| The scenario `clocks` fails | Three keepers restart together while the ledger can log nothing | Open. It costs time, and no answer |

## Late retries
My first guess was that Raft's elections count as outages, and so lengthen a slot's grace. My second was its poll of the floor, every 250 ms. But the difference needs no fault at all, and is ten times that.

The workload had 6,074 check-ins and no faults. Two uploads in five never arrived, no receipt was lost, and each retry came up to two simulated hours later. So a `saved` shows that the slot was still open.
For each answer I took the real time between the end of its slot's grace and its sending. Each row is one run.

| Core | A simulated hour lasts | Refused | Saved after the grace | Refused within it | Half are refused from |
|---|---|---|---|---|---|
| Raft | 1 s | 392 | 1,150 | 0 | 2.1 s after the grace |
| Nodes | 1 s | 1,431 | 102 | 0 | 0.1 s |
| Raft | 5 s | 818 | 437 | 0 | 2.4 s |
| Nodes | 5 s | 1,180 | 55 | 0 | 0.2 s |

The lag is the same in real seconds at both speeds. It is `STEADY_FOR` in Raft's host: a leader closes slots by the witnessed time that it knew two seconds before. On a test's clock that is up to hours of extra grace. On a real one it adds 0.06% to the hour.

Nodes need no such wait. It was for uploads on their way when witnessed time leaps, and the floor now rises only after an hour of answered [probes](probes.md). So nothing was changed. Any comparison of refusals on a fast clock flatters Raft.

## `outages`
At `6e780f4e` one run's overdue releases grew from 28 to 126, at a load of up to 230, and its stores stopped answering within 5 s. After an outage of 30 to 60 hours, nodes count dozens of slots and draft hundreds of releases at once. Two things then grow with the backlog:

- A count asked for 64 batches at once, each of every store after 250 ms, and again after each timeout. The checks from outside met the same storm on starved cores, with 17,000 sockets among six nodes. A count now reads ahead only as fast as the stores answer.
- Each waiting task asks every other node for its work, up to twice a second. That remains, and is part of JN14.

That run's logs were not kept, so this is the likeliest cause, and not a proven one. Before either was changed, the scenario held here: the latest release came 14, 25 and 9 s after its three long outages, of the 60 allowed.

## `clocks`
It fails at two steps of 31, as it did at `6e780f4e`. Three witnesses are killed, and come back with clocks five hours off. The ledger rightly publishes nothing. But the keepers are in those witnesses, and a writer counts a restarted keeper only
if two that count have vouched for it, or in a newly logged segment. So nodes give no receipt until the clocks are mended. Then all recovers, and every total is right.

I had expected [lineage](bugs/nd70-keepers-that-restart-unnoticed.md) to have cured it. That covers keepers which restart in turn, and here only one kept running.

Raft goes on, because its running leader is the only one who could have closed anything. On nodes any peer may have fenced the segment at those three keepers, and they may have come back from old disks. A writer that went on could then give receipts beyond the seal.

| Option | Verdict |
|---|---|
| Count a restarted keeper whose disk looks whole | No disk can show that it is not an old copy. It would lose acknowledged uploads |
| Let the ledger log an `Open` without witnessed time | An entry that no witness holds can be rolled back, and its segment with it |
| A sealer first tells a majority of the triple. A writer clears any keeper once a majority whose processes have run since the `Open` say that none has | It looks sound, and would also cover three keepers that restart while the ledger is down. It adds a step to sealing, and needs the model check. Not built |
| [Keep the keepers apart](../docs/witnesses.md) from the witnesses | They need no clocks, so this fault would not restart them. Not played |

The scenario is unchanged, and still fails on nodes.
