# What a batch costs a group, and what makes it late

Unless it says otherwise, each figure is from a Xeon with AVX-512 IFMA that other work kept at a load of 20 to 130. The
servers had cores of their own, but shared its caches and disk. Only large differences mean anything.

## The problem
Every front sends every group a batch every few milliseconds, and each batch was one Raft entry. So entries grew as
fronts times groups: at 30,000/s for each group, the aggregators spent 21 µs on a check-in with one group and 43 with eight.

A profile of `3bd7c6c`, with one front at 20,000/s. These are µs for each check-in, over all three replicas:

| Opening and answering | Raft and its TLS | Applying | The log |
|---|---|---|---|
| 10.6, of which X25519 5.6 and SHA-256 2.0 | 3.6 | 2.8, of which counting 1.1 and ids 0.9 | 1.9 |

Raft's share has no peak: apart from copying and AES, no function had over 0.06 µs. It is many small steps on cold caches,
paid for each entry. So we made fewer entries, and did not try to make them cheaper.

## Rounds
The replica that receives batches joins them into a **round**: one open, one entry, one fsync on each disk. Rounds are
10 ms apart, or sooner when they reach 1,024 uploads. It is a pace and not a wait, so a lone front's batches never stand still.
Receipts still follow a majority's fsync.

`tally bench --mode pooled --server-cores 2 --seconds 8`, with the same fronts (`1b062fe`), in turn:

| | Aggregators' µs, `3bd7c6c` | With rounds, `1b062fe` | p99 before, ms | After |
|---|---|---|---|---|
| `--fronts 3 --rate 15000` | 31, 26, 28 | 28, 25, 24 | 37, 34, 36 | 47, 49, 44 |
| `--fronts 12 --rate 8000` | 88, 92, 86 | 40, 44, 38 | 39, 34, 43 | 49, 48, 47 |

The price is up to 10 ms of latency where there are several fronts. The later build also moves messages on one thread
and no longer copies each upload out of its batch; we did not measure those apart.

The old bound, 64 batches in flight, was itself a limit to growth: 24 fronts reach it when answers take 40 ms, and a
refusal sends a front to the followers for half a second. That is arithmetic; we did not see it happen. The bound is now
on bytes and uploads.

Considered and not built:
- **One round at a time**, the usual group commit. It needs no timer, but adds a whole round trip between distant sites.
- **Spreading rounds over the replicas.** It would relieve the leader's machine of opening, and triple the entries.
- **Sending to one follower and catching up the other now and then.** It saves about a quarter of an entry's cost, but
  every slow fsync on that follower would then be the phones'.

## Ids
The index has 1,024 shards so that it grows a little at a time. But equal shards fill together, so in effect it still
doubled at once. Their shares now range from one to two. One `IdSet`, filled alone, one run each:

| Ids | ns for each: equal, uneven | The slowest 50,000 in a row: equal | uneven |
|---|---|---|---|
| 5 million | 239, 217 | 105 ms | 17 ms |
| 32 million | 250, 311 | 237 ms | 38 ms |
| 250 million | 402, 389 | 2,400 ms | 185 ms |

At 56,000/s, equal shards would have stopped a group from keeping up for several seconds. Freeing a set took 85 to 140 ms
at 32 million and 550 to 710 ms at 250 million, under the state's lock; it now has a thread of its own.

## The slow tail
We timed every hold of the state's lock, every write of the log and every checkpoint, and noted those over 5 ms.

- **Wrong guess: work under the lock.** With 100 jobs at 30,000/s, and again with a job of a million cohorts, nothing held
  it for 5 ms: not the catalog's checks, the closes, or the copies for a checkpoint. Nor was there an election.
- **The p99 of 107 to 120 ms with 100 jobs did not recur here**: it was 44 ms, and 49 with the later front. It was seen on a
  processor without IFMA, so its cause is not shown. Two things differed from the 20-job run: a front that started on one
  thread had more to do, and the run was long enough for one checkpoint, which all three replicas wrote at once to one disk.
- **Checkpoints** took up to 109 ms, while the log's slowest write took 33. Each machine now has its own interval, so that
  a majority is seldom writing one together.
- **A batch stuck on its own connection** waited up to 1.5 s, since its replica was answering the others and so never fell
  silent. One lost SYN costs a second, which matches the few slow check-ins of many runs between machines, but we have no
  trace of one. A batch that later ones overtake by 75 ms now goes to another replica too.

## No gain
| Tried | Result |
|---|---|
| Writing the log over files made beforehand; with `O_DIRECT` too | 90 to 111 µs of CPU for a synced 32 KiB; 82 to 97; against 110 to 112 for a growing file |
| Writing zeros a megabyte ahead of the log | 123 to 135 µs |
| Reading a shard's ids in a loop of their own before it grows; also touching the index before a batch | 181 and 158 ns an id against 217 at 5 million, but 337 and 326 against 311 at 32 million |

## Idle
With 2 check-ins a second and the benchmark's clock, which is 1,440 times too fast, the eleven processes used 9 to 11% of
one core, in two runs: about 4 in the aggregators, 4 in the ledger, and 1 each in the witnesses and the front. We left it. Heartbeats set
how soon a dead leader is noticed, and cosigning less often would mostly flatter the benchmark: on a real clock it is once in five minutes.
