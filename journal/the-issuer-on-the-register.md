# The issuer on the register, with a standby

**Problem.** The issuer had a replication scheme of its own: files on eight disks, two kinds of quorum, terms and tags. [K8](bugs/k8-the-issuer-forgets.md) to K8j are its ten bug pages.
It sent each commit to seven machines, every 20 ms. There could be only one issuer, so new phones waited while its region was lost, and its copies were full at 260 million accounts.

**Decision.** Its lines go into [the register](register.md) at the keepers, every 50 ms, and any number of issuers may follow that.

> A request is signed only once its line is committed, and on the holder's own disk. Whoever takes over finds every such line, unless that disk is lost and the keepers forget too.

An earlier version of this design is at `6e780f4e`. It never landed, since it could give an account a second token (K8n, below).

## Where the old lines go

The plan was a register for each run, and sixteen parts for a large fleet. But at 40 million accounts a commit has a few lines, and a run has over ten million commits.
What a list spends on each entry would be more than the lines themselves. These options were weighed on paper.

| Option | Verdict |
|---|---|
| A register for each run and part | Sixteen times the commits. Two issuers could each win some of them |
| The same, with entries served from disk | A keeper rewrites its file at each start, which would be gigabytes, while receipts need it back |
| Votes with no bytes, as for segments, and lines on the issuers' disks | Losing two disks of the operator's would stop tokens for weeks |
| **One short register that names immutable chunks** | Chosen. It needs no parts at any size |

A chunk is named by its hash, so it needs no ballots and no tags, and a loss is always noticed. A keeper reads the names in the register, and copies the chunks from its peers before it is ready.
To shorten the list, the holder takes over from itself, and begins its new ballot with a snapshot. Votes are ordered by ballot first, so that is ordinary Paxos on a value that says at least as much.

The earlier version wrote a line to its own disk while it committed it. So a disk could hold a line that was never committed, and every merge needed a rule for whose line wins.
Writing afterwards costs one sync's delay, and then every copy holds only committed lines. Any two can be added in any order. If they differ on an account, the keepers have forgotten something, and neither request is signed.

## The standby, and K8n

A standby watches the votes, and an idle holder commits an empty entry each second. Asking the holder whether it lives would not do, since it would say yes with a hung disk or with no keepers.

A lone issuer's disk makes good any number of forgetful keepers. A standby lacks the newest lines, so if the keepers go back while the holder is merely down, it sees just what it would if the account had never asked. That was K8n.

| Option | Verdict |
|---|---|
| Accept it, as `6e780f4e` did | A second token, though the disk with the line still exists |
| Have each signature wait for the standby | The standby becomes a second point of failure |
| Record in the register that the standby is behind | The keepers forget that record together with the line |
| Always wait for the other issuer after a restart of any keeper | One restart while a region is lost would stop tokens |
| **Count only keepers' processes that cannot have forgotten** | Chosen |

Each snapshot names the keepers' processes of its time. An issuer with peers counts only those, and their descendants by the lineage that nodes already use. If those make no quorum, it first gets every peer's own copy.
The names are in the snapshot, so a standby with an empty disk can still take over alone. A holder is bound by the same rule: one that thaws after its successor has died is K8n too, which we saw only on writing the argument down.

The price is that tokens wait if several keepers restart at once while an issuer is down. No protocol can tell that case from the bad one.

## How keepers learn the issuers' key

| Option | Verdict |
|---|---|
| A setting at every keeper, as in `6e780f4e` | Every other party must edit a file, and a keeper without it cannot restart |
| The ledger hands the secret to whoever has the issuer's token | Nobody has to act, but a token that once travelled in plain text would earn a key that no rotation changes |
| **The log's key certifies it, and keepers take it from the issuer or from each other** | Chosen. Only the issuer's own file changes |

## Importing

The old issuer is fenced with the highest term, at most of the ledger's replicas and three keepers. Each page of their lines becomes a chunk as it is, so the import sorts nothing, and one that is cut short makes the same chunks again.
Keepers take old lines until they have a vote in the new register, since other parties upgrade weeks before the operator does.

## What was measured

`tally bench --mode direct --rate 1000 --seconds 15 --server-cores 2 --relay off`, on test builds in turn. The machine's load was 50 to 75 on 32 cores, so only the differences mean much. Figures are µs of processor time for each check-in.

| | Issuer | Witnesses | Ledger |
|---|---|---|---|
| Its own copies, at `c65d3f36` | 112, 117, 266 | 221, 221, 511 | 275, 262, 666 |
| The register, with nothing else changed | 85, 97, 101 | 198, 213, 222 | 230, 247, 259 |

The third run of the old build was starved, and saved only 390 a second. The serving thread's rounds then went from 10 ms to 50. What that gains alone is not known, since all four runs that were to show it were starved.

`standby::the_standby_of_a_large_fleet_serves_within_ten_seconds` gave the register 400 million made-up accounts in one run, with 70 ms on each of the issuers' round trips. It ran once, on a test build and three busy cores.

| | |
|---|---|
| A new account's token, after the holder and one keeper were frozen | 3.9, 4.3 and 4.0 s |
| The longest wait while they returned, the second time with the issuer's disk empty | 0.42 and 0.40 s |
| Until the issuer that had returned was ready | 107 and 119 s |
| A cold start of both issuers, during which that run has no tokens | 211 s |
| Memory of an issuer, and of a keeper | 5.9 GB, and 40 MB |

The keeper that returned had lost its registers, and not its chunks. Nothing was done to shorten a cold start.

## What it gives up

With two keepers down, the old issuer signed on the word of all the ledger's replicas. Now it waits. Those replicas' copies also outlived the loss of the issuer's disk together with most keepers'. Now only a standby's does.

**A fault that the test under faults found,** on its second run. The first snapshot named the first three keepers to answer, and the next came two seconds later. A region that was lost in between left the standby two keepers to count. The holder now waits briefly for all four, names a late one at once, and turns to its peers if one that it counts stays silent.

**A fault that a ported test found.** The issuer read one of its chunks for damage whenever its manifest had stood still for five seconds. A busy one never did.

## A second reading of the tests
It found the ports as strict as before, but for these. Two guarantees are weaker by design: no new account is signed for while two keepers are down, and the loss of an issuer's disk together with most keepers' can give a second token, which the ledger's copy once prevented.
Nothing looks for rot in a keeper's `registers`. No test strikes a standby before it counts four keepers. The planted bugs of an unsynced folder and of a request that outlives its term have no successors.
