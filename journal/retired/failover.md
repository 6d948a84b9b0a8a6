# A killed leader is noticed by its closed connections

**Problem.** When the leader was killed, receipts stopped for about 550 ms, and the aim is 200. Nearly all of that was Raft's timeout:
a follower campaigns 460 to 600 ms after it last heard from the leader.

| Option | Why not, or why |
|---|---|
| A shorter timeout | It would have to be under 150 ms. With sites 80 ms apart, a heartbeat's answer is already 155 ms old when the next arrives, so one late packet would depose a healthy leader. Not built |
| A timeout that follows the measured round trip | It helps only nearby replicas, and a stall of 200 ms would still cause an election. Not built |
| **Take the end of the process as the signal** | The kernel closes a dead process's connections at once, and refuses new ones. Neither distance nor load can cause that |

When a connection from its leader ends, a follower dials the leader's id once more. If that is refused, it ends the leader's lease and asks for a pre-vote.
A follower that is asked for a pre-vote first makes the same check, so it does not matter who notices first. They campaign 15 ms apart. A false alarm deposes nobody,
since a pre-vote needs a majority. openraft needed no change: its transfer of leadership already ends a lease. The ledger gains the same.

## Measured

`workloads/leader-kills.toml` kills the leader ten times. The fleet records no gap under 100 ms.

| | Machine | Time without a receipt |
|---|---|---|
| Before, 900 a second, no tokens | A Xeon with twice as much work as cores | 489 to 644 ms |
| After, the same | The same, busier still | Under 100 ms eight times; 106; **226** |
| After, 3,000 a second, relay and tokens, three runs | Eight virtual cores of an EPYC, shared with the simulator | Under 100 ms in all 30 kills; every check-in saved |

`workloads/three-sites.toml` puts the replicas 80 ms apart for 90 s at 3,000 a second, and kills the leader once. Two runs on those eight cores each had
exactly one election. The kill stopped receipts for 988 and 1,058 ms: the new leader needs about a dozen round trips, many of them for new TLS connections.

**Left.** A leader that is frozen, or whose machine loses power or its network, gives no signal, and still takes the timeout. Across sites the 200 ms is not met;
connections kept open between followers would shorten that. We did not measure a leader that holds gigabytes, whose sockets may close only once its memory is freed.
