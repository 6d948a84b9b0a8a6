# Keepers apart from witnesses, so that stock witnesses serve

## The problem
A witness had grown seven routes beyond the specification's one. It kept the log's entries and ballots, each group's watermark and
the issuer's lines, and gave signed reports. Public witnesses offer only `add-checkpoint`, over HTTPS, and allow a log about one
request a second. We asked for up to 200 syncs a second for each group, and up to 72 GiB.

At `a628eab1`, with `litewitness` 0.9.0 in place of our own:

| Stock witnesses among the four | Result |
|---|---|
| One | It cosigns, but `tally status` fails for good, and with one other paused there are no receipts |
| Two, or four | The ledger never signs, and 0 of 13 nodes serve |

A receipt also waited for two round trips to the witnesses: 61 ms with no distance, and 122 ms with 30 ms. And three services
depended on the witness's crate for its client.

## Where the keeper runs
| Option | Verdict |
|---|---|
| Always a process of its own | Every topology of 0.1 would need a new port, and every witness's folder a move. Each fault test and workload that strikes a witness would have to strike two processes |
| Always the operator's | A restore of all his disks could then give a short release and strand the log. That weakens two promises |
| **In the witness's process by default, or alone if the topology says so** | Chosen. No file, port or token changes, so the upgrade is a restart, and no fault test changed an assertion |

The two crates do not know each other. The witness is handed a function that returns the keeper's routes. The only thing that passes
between them is the checkpoint last cosigned, whose entries that keeper never gives up. A keeper that runs alone lacks that guard,
which matters only against a cheat who has the log's key.

There is no setting for who keeps what. Only the watermarks are on the path of receipts, so only they move to keepers of the
operator's, unless the witnesses are stock ones and can keep nothing. A setting could only have chosen a weaker promise for no gain.

The two kinds of witness cannot be mixed. Ours needs reports from two peers after every start. With one stock peer it has no spare,
and with two it never starts.

Keepers and witnesses could each have had a loop of their own in the ledger. But then a witness might cosign before its own keeper has
the entries, and "any witness that cosigned can give the log back" would no longer hold. So one loop does both, in that order, when
they share a process.

## Learning what a stock witness holds
A new leader signs nothing until three witnesses are not ahead of it. A stock one gives no report, but answers 409 with its size.
So the leader resends its last published checkpoint. With none, it sends that of the empty log, which every history extends. Neither
is a new signature.

We kept the signed reports for our own witnesses, though one way for all would be less code. A 409 is unsigned and names no root. So it
cannot show a fork of the same size, nor vouch for entries that a group returns. Nor do we fall back on it after a 404, which anyone can
send (K22e). The configuration says which kind a witness is.

Entries then need a signed root from elsewhere. The keepers' votes are such roots, so a ledger that is shut goes on bidding for a ballot,
which takes their entries. If the keepers have forgotten too, `tally refill-ledger` brings a witnessed checkpoint from any copy of the
log. The groups have the entries, but keep no checkpoint, so they cannot do this by themselves.

What is left: if the keepers and the ledger are restored, and fewer than two of the witnesses that answer are ahead, the log may sign a
size a second time. No quorum cosigns both.

## One request a second
The pause runs from the end of one request to the start of the next. Counted from start to start, a request that needed a TLS handshake
and one that did not could arrive less than a second apart. It costs a round trip in each second. A new leader first sits out one
pause, since the last may just have called. The ledger used to ask `GET /status` to see who is there; a stock witness is instead sent the
last checkpoint again every ten seconds.

The first design began each round at once, and let its requests wait for their turn. Entries that came meanwhile then waited for a second turn.
Waiting for the turn before choosing the tree gained this, by itself, at 20 appends a second:

| | Median | p90 | Longest |
|---|---|---|---|
| The round waits for its turn | 1,634 ms | 2,075 ms | 2,191 ms |
| **The turn is awaited, and then the round begins** | 657 ms | 1,102 ms | 1,210 ms |

The first also ran into the two seconds for which an append waits. The floor is half of the 1,080 ms cycle and a round trip, 620 ms.

Witnessed time needed nothing new. A checkpoint is served only once Raft has committed it, and one with an earlier time is not taken.

## The audit
| Option | Verdict |
|---|---|
| Believe the 409 | The operator supplies the addresses, and could answer it himself |
| Accept cosignatures from the last quarter of an hour | It needs no request. But the operator writes `witnesses.toml`, so he could call any witness a stock one, and hide that quarter of an hour from the audit of any deployment |
| **Demand a cosignature dated after the audit began** | Chosen. The auditor submits the checkpoint that it was shown, and a witness that has cosigned a later one refuses. He gains only the difference between two clocks |

On a busy log that request often loses the race with the next checkpoint. But there the next checkpoint's own cosignatures are fresh
enough, so the auditor reads again, up to ten times. A refusal is unsigned, so it gives no verdict and never `withheld`.

`tally status` sends stock witnesses nothing, since that would count against the log's allowance. It shows what the leader has heard.

## Measured
Medians in ms, of 101 check-ins and 21 or 200 appends, one figure for each run. A check-in here is a new phone's token, view and upload, through the
relay. Test profile, four or eight cores of a machine with a load of 30 to 70, and a proxy that delays each way by 40 ms.

| Placement | Check-in | A lone append | One of 20 a second |
|---|---|---|---|
| Everything at witnesses nearby | 100, 110, 119 | 10, 26, 27 | 11, 17, 26 |
| Everything at witnesses 80 ms away | 273, 274, 278 | 271, 274, 275 | 406, 406, 411 |
| The same, with watermarks at keepers nearby | 110, 103, 114 | 272, 262, 275 | 411, 407, 406 |
| Stock witnesses 80 ms away, one down | 109, 113, 109 | 392, 355, 418 | 657, 1,634, 663 |

The second run is the one whose rounds waited for their turn. The third had a load of 67, and its first row a p90 of 471 ms; no other check-in's p90 was
over 299 ms, or over 189 ms with keepers nearby.

The keepers alone take the two round trips out of a check-in, and stock witnesses add nothing to it that these runs can tell from noise. A lone append
behind stock witnesses is the time to the next turn, so it depends on when the last one was. Not measured: a loaded deployment, and any stock
witness but `litewitness`.

Three planted bugs show that the tests can fail: no pause, a witness's size ignored, and an old cosignature accepted.

## Learning a stock witness's size

A stock witness tells only how many entries it has cosigned. A new leader first resends an old checkpoint to learn each one's size, which takes about two seconds.
