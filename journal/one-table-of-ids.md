# One table of ids

## The problem
A replica kept two sets: the ids of the open slots' uploads, and the day's spent tokens. Each held 16-byte ids in memory, with an index beside them.
[issuing-tokens.md](issuing-tokens.md) measured 2,220 MB with 41.6 million in both, and [spending-tokens.md](spending-tokens.md) 958 MB for the tokens alone.
A replica must take a day of 40 million in 1,000 MB, and a group of 375 million must take back a wiped replica in two minutes.

## One table can answer both questions
An upload is remembered as a *name*, which is a keyed hash of its token's nullifier, and a *check*, which is a keyed hash of its own id. A new name counts.
A known name with the same check is a retry. A known name with another check is a second use of the token. Without tokens, the name is a hash of the id too.

The key must be secret, or a sender could grind two uploads with one check, or crowd one shard. It decides verdicts, so it is replicated. It is derived from the first upload key that the
day uses, which needs no new command.

## How many bits
There are three ways to be wrong. With 40 million uploads in one group there are 8 × 10^14 pairs, which is 2^49.5.

| Wrong answer | Chance a day | 64 + 16 bits | **64 + 44 bits** |
|---|---|---|---|
| `saved`, because two phones share a name and a check | pairs / 2^(name + check) | 7 × 10^-10 | 2.5 × 10^-18 |
| `saved`, because a token's second upload has the first one's check | second uploads / 2^check | 1.5 × 10^-5 for each | 5.7 × 10^-14 for each |
| `refused`, because two phones share a name | pairs / 2^name | 4 × 10^-5 | 4 × 10^-5 |

We first looked only at the top row, by which 80 bits just pass the bar of 10^-9. The second row decides. A phone that is restored from a backup sends a second upload, and
with 16 bits one such phone a day would miss the bar 15,000 times over. With 44 bits the bar holds up to 17,000 second uploads a day. An attacker can send more, but all that he can
win is a false receipt for an upload of his own that is not counted. The last row costs one phone one day's upload, about once in 60 years, and tells it so.
At 375 million the first and last rows are 88 times larger.

## The table
The top 12 bits of the name pick one of 4,096 shards, so a cell has 96 bits. We did not build the options that lost.

| Option | Verdict |
|---|---|
| `hashbrown`, with positions into chunks in memory, as before | 24 bytes an id, as measured then |
| `hashbrown`, with the cells in it | It doubles, so 15 to 30 bytes an id |
| Open addressing in one vector for each shard, growing by an eighth | Each growth frees a vector that is too small for any shard's next one |
| **The same, in blocks of one size** | Chosen. A shard only gains blocks |

`cargo run --release -p id-table --example fill 40000000`, three times, on a Xeon with twice as much work as cores: 579 MB of cells and 574 MB resident, which is 14.5 bytes an id.
An insert took 677, 842 and 878 ns, and the slowest 512 in a row took 1.9, 3.3 and 2.1 ms. That is slower than the old sets, and under 3 µs of a check-in on three replicas.

**One day's measurement hid a leak.** We assumed that the allocator would give yesterday's blocks to today's table. It keeps them for the thread that first asked, and commands are applied
on a pool of threads. In the worst case, with each day of 20 million filled by another thread, the peak was 299, 577 and 769 MB on three days. A dropped table now leaves its blocks in a
list from which the next one draws, and the same three days peak at 300, 307 and 308 MB.

## On disk
A checkpoint cannot write a table that changes everywhere. So fingerprints also go, in order of arrival, into the same kind of chunk log that holds large jobs' cells, at 14 bytes each. Full chunks
are on disk only. A restore reads them on up to eight threads, which insert into the shards at once, and it holds one chunk for each thread. A replica that has not caught up yet drops its
old state before it restores a newer one, so that it never holds two tables. One that falls so far behind while serving still does, for the length of the restore.

Closing a slot also ends the chunk. That spares later checkpoints the tail, and it means that every small test with a close and a restart reads a chunk back.

## 375 million ids
Through the real aggregators, `tally bench --ids` put in about 60,000 uploads a second on our shared machine, so this would have taken nearly two hours. The test `large_group` runs the real table, chunks,
Raft, sealed files and transfer over TLS in one process, with made-up ids and no counting. One run, with the wiped replica on a real disk, the other two in memory, and the machine overloaded by other work:

| | |
|---|---|
| From starting with an empty disk to voting, under 3,000 ids a second | **39 s** |
| Commits meanwhile | p50 2.3 ms, p99 11 ms, slowest 29 ms |
| Peak memory of all three replicas | 17.0 GB |

Later we did it with real server processes, and with real uploads, which took 45 minutes to send. Tokens were off, which halves that time and leaves the table the same. All was on one
virtual machine of eight cores, so the transfer crossed loopback and one disk. The servers had four of the cores. One run of `3f21502`:

```sh
tally bench --json --tokens off --mode direct --rate 3000 --server-cores 4 \
  --fault wipe-follower --ids 375000000 --seconds 180 --hour-s 90
```

The wiped replica voted again after **70 s**. All 540,591 check-ins of the trial were saved, at a p99 of 57 ms and 93 in the worst second. The largest replica took 5,728 MB, and every release was right.
