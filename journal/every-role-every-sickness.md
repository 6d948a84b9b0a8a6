# Every role, with every sickness

**Problem.** Independent tests kept finding a server that could not serve while `tally status` passed, or that stopped check-ins beside healthy spares. Each fix had a test of its own case. DL5, DL16 and RC4 were what was left of those.

## The table
`make sicknesses` starts a deployment with two relays and two fronts, on each core, and makes one machine sick at a time. That is the leader, if the role has one. The sicknesses are an old file, the programs of `0a02a54c`, a refusal of every request, a freeze,
a line that takes 2 s each way, a disk that hangs or fails, and a start on a hung or a read-only disk. The operator must then log a model, time must pass, five phones in a row must be saved in the new hour, and a cause in `tally status` must name the machine.
The issuer has no spare, so only the last is asked of it. The whole table takes about a quarter of an hour of tests, so `make test` plays only the cases that had failed.

Check-ins went on in every case. The status did not do as well.

| Id | What it found | Fix |
|---|---|---|
| | A machine that was simply down was only counted: "only 14 of 15 nodes are serving" | That sentence names it |
| DL5 | The status passed while nodes could not use a lone keeper, for its slow line or its old file | A node names a keeper whose calls have failed for ten seconds |
| DL5 | A keeper whose registers' disk hung stayed ready | It asks itself a question each second. Every answer waits for the disk |
| DL5 | By reading, a lone keeper that had not caught up was shown as serving, though `/readyz` failed | Its status says what it waits for |
| RC4 | By reading, a front did not start on a disk that hung | It goes on after ten seconds |

**Cost.** The status fails for up to a second longer after a keeper returns.

**Tests.** `sicknesses::rc4_*` and `sicknesses::dl5_*` in `commands`. DL16 [was mended earlier](bugs/ed12-a-relay-on-a-slow-line.md), and now has `sick_fronts::dl16_*`.

## What it does not show
- An old release runs on today's files, and so stops or is refused at once. `make upgrade-test` mixes releases that work.
- Lone keepers are tried only with nodes.
- While the first front was frozen, a command waited a minute for it. [That was mended later](bugs/fr1-a-command-waited-out-a-frozen-front.md).

## Outages on nodes
`make outages` now plays its faults on nodes too. Two causes were not named first there. With two witnesses down, the status began with the nodes that waited for them. A node's full disk came last, since a node does not exit as a replica does. Both now come first.
Another installed build is no fault on nodes, so that case is left out there.
