# The headline, once nodes were the default

We expected the switch to lower the p99, since nodes had given 71, 74 and 80 ms at 1,250 check-ins a second for each core, where Raft gave 98, 108 and 93. It did not.

These are three runs of each in turn, of `tally bench --mode direct --rate 5000`, on a quiet virtual EPYC without AVX-512. Every release was right.

| | p50, ms | p99, ms | Refused, of about 100,000 | CPU for each, µs | Of that, the ledger | Cores' wait for the host, s |
|---|---|---|---|---|---|---|
| `259f7c71`, a Raft group | 53, 51, 61 | 99, 81, 109 | 2, 0, 0 | 599, 579, 651 | 32, 31, 32 | 0.2, 0.1, 0.5 |
| `06c8b130`, nodes | 48, 55, 50 | 157, 135, 108 | 28, 50, 29 | 601, 650, 624 | 43, 45, 45 | 0.3, 4.7, 1.6 |

The CPU time is the same within the runs' spread. Nodes refused some check-ins in every run, and each run had one stretch with a p99 of 156 to 227 ms. We have not traced those.
This comparison changes the core and the commit together, so it cannot say whether the nodes have become worse, or the earlier figures came from a kinder machine.

So we compared nodes with nodes, in the same way, with `--core segments`.

| | p50, ms | p99, ms | Refused | CPU for each, µs |
|---|---|---|---|---|
| `259f7c71` | 47, 48, 47 | 102, 145, 144 | 0, 135, 72 | 575, 599, 586 |
| `c58b4c8a` | 49, 49, 49 | 108, 213, 138 | 28, 34, 25 | 608, 598, 605 |

The old nodes miss the p99 on this machine too, so the earlier figures came from a kinder one. The new ones took about 3% more CPU by the medians, and were dearer in two pairs of three.

## After Raft's deletion
The same command, with homes, counting in two stages and one shard. No change was aimed at a check-in's cost. Every release was right.

| | p99, ms | CPU for each, µs | Of that, the relay | The nodes |
|---|---|---|---|---|
| `2163fe1d` | 124, 135, 142 | 575, 590, 586 | 276, 281, 279 | 118, 119, 120 |
| `e743b277` | 212, 161, 108 | 600, 600, 604 | 289, 288, 283 | 121, 121, 123 |

It was dearer in all three pairs, by 2 to 4%, and mostly in the relay. We have not traced that. The floor was 182 to 192 µs.
