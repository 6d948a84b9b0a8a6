# Simulating a fleet

All figures are from a 32-core machine that other work kept at a load average of 50 to 120. They are rough.

## The problem
A run must be able to say, of each upload, how often it was counted, while the servers are the production binaries
and show nothing but releases. It must also squeeze days into seconds, and do harm that no server has a switch for.

## Decisions
Only the chosen option was built, except where a result is given.

| Question | Chosen | Instead of |
|---|---|---|
| Which uploads were counted? | An extra job without noise, keyed by serial number | Bounds from acknowledged and sent totals: an upload counted twice hides behind one whose answer was lost. The price is 5 bytes an upload, and a sparse table in every aggregator, which the CPU figure includes |
| Who judges? | Another crate, from a file, with no protocol types | A tally kept in the fleet, which would share the phone's bounding code and its mistakes |
| The clock during set-up | Stopped at midnight | Running slowly through the evening before: jobs that start at midnight would not be in that day's offer, so every phone would download them all at its check-in. A stopped clock also lets machines share one plan with any set-up time |
| Old checkpoints | Real phones, saved at 17 points while the history is logged | Computing old roots: a phone stores only what witnesses cosigned, and that is not a rule to bend for a test |
| False views | A false front, with the operator's keys, that a share of attempts dial | A proxy between ledger and front: the front would refuse the fork itself, and no phone would be tested |
| Does a front reach an isolated node? | Yes | Cutting that too, after which nobody would send the deposed leader an upload that it might wrongly acknowledge |
| An old disk | Copied live, again if files came or went | Pausing the node to copy it, which is a fault of its own |
| A phone that meets a fork | Retries, like any failed attempt | Following the phone's advice to wait a day. Workloads define retries, and each refusal is still counted |

## The first peak run collapsed
`smoke.toml` passed at once. `peak.toml` kept every promise, but only 33% of check-ins were answered, and the
simulator fell 14 s behind. The kernel had used 140 s of CPU and 95,000 sockets were in TIME-WAIT, so the guess was
the search for a free port. Wrong: that was 1.7% of the simulator's profile, and P-384 arithmetic over 45%. Our
certificate library makes P-384 keys by default. With P-256 the same file had all 179,838 check-ins acknowledged,
at a median of 29 ms, though the machine was also less busy then (load 60 to 85, against 55 to 120).

The collapse is worth remembering. Once handshakes outlast the timeout, every retry adds a handshake that is thrown
away, and it did not recover while the load lasted. The simulator costs about 1 ms of CPU a check-in, twice what the servers
do, and about 1 KB for each phone that has woken. A history takes 350 bytes an upload.

## What harsher files found
- 300 jobs, most of them staggered, with 3,188 releases in 30 s, and 30 days in 15 s, both passed. In the first, 685
  attempts of about 12,700 went unanswered, and cost their phones a second of `Retry-After`. The likely cause is
  that a front offers a new job a moment before the aggregators know the offer.
- All three aggregators put back 4 s, with no slot closed in between: 1,242 acknowledged uploads were missing from
  releases that passed for whole. That led to [bookmarks](closes-and-loss.md), with which they are reported lost. Put
  back 10 s, past a `close`, they reported 8 releases lost and none wrong.
- All three ledger replicas put back 6 s: the ledger signed nothing again, so no release ever came and the run failed on
  that. It now [refills itself](retired/refilling-the-ledger.md).
