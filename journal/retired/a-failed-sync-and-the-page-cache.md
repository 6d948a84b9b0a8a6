# A failed sync and the page cache

## The problem
When a device refuses a write, Linux fails the `fsync`, marks the page clean and keeps it. The page can still be read, and no later `fsync` writes it.

A replica stops at a failed sync, and syncs its log again when it starts. We believed that this covered the case. But the new process read the last record from the cache, took it
for durable, and chained a new segment to it. At the next power cut, which might be months later, the log had a hole in the middle and the whole disk counted as lost.

The simulator had this fault from the start, and excused it as the loss of one disk. Seed 8704 failed only because the damage surfaced in a later round, beside another old disk. Our first reading was that
the simulator had miscounted. It had not: damage that stays hidden adds up, and one outage of shared storage would plant it on every replica at once.
A new kind of round, `dropped-writes`, does just that. It lost acknowledged commands in 33 of 60 seeds.

## Options
| Option | Result |
|---|---|
| Write the last record again, then sync | Not built. The record may be durable and acknowledged, and the log's design is that no write touches such a block |
| Read the log with `O_DIRECT` | Not built. It needs aligned buffers, and some file systems refuse it |
| **Drop the newest segment from the cache before reading it** | Chosen. It is one call, `posix_fadvise`, at start-up. All 60 seeds pass, and 24 of whole deployments |

## What it does not cover
`posix_fadvise` is advice. Linux follows it for pages that are clean and not mapped, which these are. We have seen the fix work only on the simulated kernel, and not on a failing device.

The issuer's register and a witness's copy of the log are reopened in the old way. The copy is checked against a root and sent again if it is wrong. The register can forget a few accounts, which could then have a second token.
