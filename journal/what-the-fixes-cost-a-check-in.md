# What the fixes cost a check-in

`tally bench --mode direct --rate 3000 --seconds 15`, on release builds in turn, with the servers on four of an AMD EPYC's 32 cores. Every release matched what was sent. Nodes and the phone were not measured.

| Commit | Processor time for each, µs | p99, ms | `0a02a54c`, in turn with it: µs | p99, ms |
|---|---|---|---|---|
| `43709123` | 733, 742, 757 | 81.9, 82.4, 84.0 | 707, 740, 780 | 78.8, 80.9, 85.5 |
| `13910ced` | 762, 1,079, 1,077 | Up to 897 | 822, 1,069, 1,059 | Up to 774 |
| `c0738741` | 777, 753, 788 | 85.5, 83.5, 87.0 | 680, 769, 770 | 77.8, 86.5, 81.9 |
| `79c8183c` | 714, 756, 743 | 82.9, 82.4, 82.9 | 717, 687, 721 | 82.4, 80.4, 81.4 |

`43709123` was worse in two pairs of three, and all its runs lie within the earlier commit's range.

`13910ced` is the first of these with TLS on every link. Its host was busy, so those runs show little.

`c0738741` was worse in two pairs of three, on a quiet host. Its median is 1% higher, and its worst pair 14%. That is less than the earlier commit's own runs differ, but for that pair.

`79c8183c` was worse in two pairs of three, on a quiet host. Its median is 4% higher, and its worst pair 10%.
