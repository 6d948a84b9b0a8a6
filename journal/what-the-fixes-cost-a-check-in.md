# What the fixes cost a check-in

`tally bench --mode direct --rate 3000 --seconds 15`, on release builds in turn, with the servers on four of an idle AMD EPYC's 32 cores. Every release matched what was sent.

| Commit | Processor time for each, µs | p99, ms |
|---|---|---|
| `0a02a54c` | 707, 740, 780 | 78.8, 80.9, 85.5 |
| `43709123` | 733, 742, 757 | 81.9, 82.4, 84.0 |

The later commit was worse in two pairs of three, and all its runs lie within the earlier one's range. So these runs show no cost. Nodes and the phone were not measured.
