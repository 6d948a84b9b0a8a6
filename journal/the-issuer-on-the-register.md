# The issuer on the register, with a standby

**Problem.** The issuer had a replication scheme of its own: files on eight disks, two kinds of quorum, terms and tags. [K8](bug-k8-the-issuer-forgets.md) to K8j are its ten bug pages.
It synced every 20 ms, and with its copies took about 115 µs of each check-in. There could be only one issuer, and a second that had come and gone left tokens waiting for a person.

**Decision.** Its lines go into [the register](register.md) at the keepers, every 100 ms.

> A request is signed only once its line is committed, and on the holder's own disk. Whoever takes over finds every committed line.

## Where the old lines go

The plan was a register for each run, and sixteen parts for a large fleet. But at 40 million accounts a commit has about four lines, and a run has 11 million commits.
What a list spends on each entry would be twice the lines themselves, at every keeper and in the issuer. These options were weighed on paper.

| Option | Verdict |
|---|---|
| A register for each run and part | Up to 160 commits a second where one register needs ten. Two issuers could each win some of them |
| The same, with entries served from disk | A keeper rewrites its file at each start, which would be gigabytes, while receipts need it back. A wiped one would copy them all before it voted there |
| Votes with no bytes, as for segments, and lines on the issuers' disks | Losing two disks of the operator's would stop tokens for weeks |
| **One short register that names immutable chunks** | Chosen. It needs no parts at any size |

A chunk is named by its hash, so it needs no ballots and no tags, and a loss is always noticed. Nothing reads a keeper's chunks to find damage early.

At first only the issuer refilled a keeper, which we took for a small price. It broke P6: a wiped keeper was ready with no chunks, so replacing all four in turn left the issuer's disk as the only copy.
Now a keeper reads the chunks' names in the register, and copies them from its peers before it is ready. Copying whatever the peers list would have let a liar fill its disk.
The routes also took the token that 0.1 had sent in plain text, with which anyone could have deleted every chunk. They now take one made with the register's key.

To shorten the list, the holder takes over from itself, and begins its new ballot with a snapshot. Votes are ordered by ballot first, so that is ordinary Paxos on a value that says at least as much.
It needed no new message.

The table in memory cannot forget a line, so it takes only chunks, which hold only committed lines. The newest lines are in a map beside it, which a former holder can correct.

## The standby

| Option | Verdict |
|---|---|
| Ask the holder whether it lives | It would say yes with a hung disk, or with no keepers. Two copies of one folder would not know each other, and would duel |
| **Watch the votes** | Chosen. An idle holder commits an empty entry each second |

In release 0.1, the issuer's own disk made good any number of forgetful keepers. A standby that took over from those alone would have been weaker. So it writes down what it reads, and every issuer takes over once after its start, to add what only it has.
What remains is that two keepers forget while the holder is down, and the standby has missed a line, as it does those of the last half second.
That is K8n. Every copy of the line is then gone or out of reach. To wait for the holder would stop all tokens for good if its disk is lost too, and to have each signature wait for the standby would make the standby a second
point of failure. One account that counts twice costs less than either. Its test has all four keepers forget, since with two it depends on which three had the line.

A copy of a running process's memory shares its ballot, and is not covered. It shared its term before.

## Importing release 0.1

The old issuer is fenced with the highest term, at most of the ledger's replicas and three keepers, whose lines then become the first snapshot's chunks. A keeper also refuses old lines once it has any vote in the new register,
since a vote comes back to an empty disk and a term does not. Until then it takes them, since other parties upgrade weeks before the operator does.

## What was measured

Each figure is from one run of a test build, on three cores of an EPYC whose load was 120 to 230. The commands are in `ops/cli/tests/commands/issuing/standby.rs`.

With 400 million made-up accounts in one run, a new account had its token **3.0 s** after the holder was killed. Each issuer took 5.8 GB of memory, and a keeper 27 MB.
A cold start of both took 223 s, at about a core each. Four fifths of that is finding each line's cell in the table. Sorting larger batches first has not been tried.

| Tokens a second, each on a new connection | ms of CPU a second: holder | Standby | Four witnesses | µs for each check-in, less the idle witnesses |
|---|---|---|---|---|
| 0 | 3 | 4 | 9 | |
| 198 | 133 | 6 | 25 | 49 |
| 737 | 393 | 6 | 27 | 35 |

**The aim of 30 µs is missed.** One more token costs 480 µs, which is 30 for each check-in by itself. The library's RSA takes [about 360](issuing-tokens.md) of that, and the connection probably most of the rest.
The copies now cost 2 to 7 µs, where they cost 57, so committing less often would gain little. What is left is signing in vector lanes, which was not built: a fault there would give the key away.

## What it gives up

With two keepers down, 0.1 signed on the word of all the ledger's replicas. Now it waits. Phones fetch days ahead, and receipts wait then too.

**A second reading**, by a model that ran nothing, found no way to a second token in the desk, the standby, the chunks or the import, beyond the two that this page names.
