# JN24: nodes kept the counts of releases that were out

An independent reading of `0a02a54c` found it.

**How it showed.** One secret sealed all of a day's checkpoint. While any job's release needed that day, which can be for 400 days, whoever broke a node's enclave could read every other job's exact counts of it.

| Option | Verdict |
|---|---|
| Seal the checkpoint again without those counts, as a Raft group does | The closes name it by its hash. That would need a new kind of entry, and a new secret on a majority of disks first |
| A file for each job, which stores delete | An old disk or a backup would still open under today's keyring |
| A secret for each job | Jobs are not known when the key is drawn |
| **A hash chain, with a link for each day** | Built |

**Fix.** Each key gets a chain, which travels with its checkpoints' secret. A window's table, or the secret of its chunks of cells, is sealed under the link of the day on which its last release ends.
When the host asks, the enclave moves each chain on to the first day on which a release ends that still needs it. The host then writes the keyring again. A checkpoint loads without the windows that no release needs.

**Why it loses nothing.** The enclave goes by the witnessed log, in which a release never needs counts again once it has ceased to. It moves no chain until every key of that day is closed and has expired.
An enclave that has a peer's chain, and is behind that peer's log, refuses to load the checkpoint until it has caught up. It never takes counts that it cannot open for none.

**Cost.** One more write of the keyring for each new key and each erasure, and up to 400 hashes for each checkpoint that is sealed or loaded.
Counts last until their key has expired, a day after its own, and for as long as a release that ends no later is still due. Those that an earlier build counted are kept as before.

**Tests.** `jn24_*` in `aggregator` gives a node's keyring, its checkpoint and an old log to another enclave, which could draft the release again. `keys::jn24_*` in `nodes` reads the keyrings on the disks, and then gets the longer release whole.
