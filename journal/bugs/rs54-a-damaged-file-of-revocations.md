# RS54: a damaged file of revocations kept a replica down

**Found by** an independent test of [KD8's fix](rs6-kd8-revocations-waited-for-the-log.md).

**How it showed.** After one flipped bit in `revocations`, a replica of the ledger exited at every start, until someone deleted the file.

**The cause.** A file that did not decode was an error, though the log has each order that was logged, and the other replicas have the rest.

**The fix.** The replica says so and starts. It asks its peers before it serves, as it does on an empty disk.

**Cost.** An order that is not logged yet then rests on one replica fewer.

**Test.** `revoking::a_replica_whose_revocations_are_damaged_starts_and_the_token_stays_out`, which failed without the fix.
