# Phones seal with HPKE, and one replica opens

Two choices decide what an upload costs the aggregators. Each was built both ways and run in turn, three times, with
`tally bench --seconds 6` on two server cores of a Xeon with AVX-512 IFMA. Other work kept that machine at a load of
35 to 70, so only large differences mean anything. Every run's releases matched what was sent.

## Open once and replicate records, or replicate ciphertext

Replicating ciphertext is simpler: a batch goes into Raft as it came, the log holds nothing that sealing must hide,
and each replica opens it while applying. It is `aa10757`, removed in `e65688f`.

| `--mode pooled --rate 20000` | Aggregators' µs for each check-in | p99, ms |
|---|---|---|
| Open once | 17.7, 17.8, 24.1 | 58, 84, 761 |
| Every replica opens | 38.9, 48.4, 34.9 | 91, 2,222, 507 |

Opening once costs half as much, and the gap would be wider without IFMA, where an open takes four times as long.
It also keeps garbage out of the log, and keeps the opening off the thread that sends heartbeats.

## HPKE to an attested key, or RA-TLS to the enclave

With RA-TLS a phone would connect to an aggregator, check its quote in the handshake and send its record with no
second key exchange and no front. It is `df66c49`, removed in `4eafdf1`. We favoured it: the view came over the same
connection, as a constant, and the phones knew which replica led.

| `--mode direct --rate 5000` | All servers' µs for each check-in | Saved each second |
|---|---|---|
| HPKE through a front | 285, 297, 311 | 4,594, 4,973, 3,958 |
| RA-TLS | 246, 380, 285 | 4,273, 3,706, 4,678 |

We had expected RA-TLS to win here by the cost of an open and a hop. These runs cannot tell the two apart: both are
one TLS handshake and little else. But that is RA-TLS's only mode. It cannot share a relay's connection, where HPKE
costs about 50 µs. It also puts every handshake inside the enclaves, which cannot be added to as fronts can, and
shows them each phone's address. We kept HPKE.
