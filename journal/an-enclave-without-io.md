# An enclave without I/O

## The problem
Everything in `tally-aggregator` has to be read by an auditor, and endorsed again whenever it changes. It had grown to 17,976 lines and 108 libraries, and
more than half of that was Raft, disks, HTTP and metrics. None of those protects a phone. The operator can clone a group and roll it back at will, so Raft gives
no privacy, and the ledger alone guards the budget.

Privacy rests on three facts:

1. An upload enters only releases that cover the slot in its header.
2. Any one state counts it at most once.
3. A release sums one partial aggregate for each key, and leaves only once the ledger has charged it.

So the enclave should keep what those need, and an untrusted host should do the rest.

## The design
The enclave answers requests from its host over one socket. While it works on a request it may ask the host for something, such as a stored tile or a peer's next
TLS record. It trusts no answer.

**The host** runs Raft and HTTP, and holds all that guards only against accidents: watermarks, rollback detection, grace, close nonces, which slots are lost, and
pending releases (as sealed bytes). It has its own copy of the ledger's catalog.

**The enclave** holds one keyring, and any number of states. The host can clone an enclave anyway, so a second state in one process gives it nothing new.
A state is a catalog, a table of ids for each day, and for each upload key its terms, its closed slots and its counts.

| Request | What the enclave does |
|---|---|
| `Start` | Unseals the keyring that the host has stored, or makes an empty one. Returns a random nonce, and a key for the host's own files that is derived from the keyring's identity |
| `GenerateUploadKey`, `GenerateSealingKey` | Draws a key and adds it to the keyring. An upload key's terms always name this build as a reader |
| `QuoteKey` | Quotes the terms of an upload key that is in the keyring |
| `SaveKeyring` | Drops the sealing keys that the host says are unneeded, and returns the keyring sealed to the chip |
| `GiveKeys`, `TakeKeys` | Passes the keyring, and the fresh time if there is one, over mutual RA-TLS to the same build. The taker adds what it lacks |
| `Open` | Needs a fresh time. Opens uploads, checks their tokens, and returns sealed commands. Each holds ids, records, the key's terms from the keyring, and a storage secret derived from the upload key. Also returns the receipt keys, sealed to this process together with the commands' hashes |
| `Apply(Count)` | Unseals one command, deduplicates and counts under the state's write lock, and returns verdicts that are sealed with the command's hash |
| `Apply(Follow)` | Checks entries against a witnessed checkpoint, on every replica. Drops counts that no release needs |
| `Apply(Close)` | On the host's word, stops counting for some slots, and forgets the ids of past days. A forgotten day takes no upload again |
| `WriteReceipts` | Writes receipts from those verdicts and nothing else |
| `Snapshot` | Captures a state between two commands, and seals it part by part. A sealed manifest fixes each part's place and hash |
| `Restore`, `IndexChunk` | Checks every part against the manifest, and makes a new state. That state counts nothing until it has been shown every chunk of ids |
| `GivePartial` | Over mutual RA-TLS, to a build that the key's own terms name as a reader: the partial's name, and its table or the names and keys of its chunks |
| `PrepareRelease` | Finds the release's keys in its own catalog, and gets exactly one partial for each, from that key's build. Sums, adds noise, and returns the ledger entry and the sealed numbers |
| `Reveal` | Returns the numbers, if its own catalog shows that very entry as charged |

**Sealing.** Every message is sealed with AES-256-GCM under a key of its own, derived from a sealing key, a fresh 24-byte salt and the kind of message. The host has a new sealing key
drawn each day, and names the one to use. Keys are never in the log or in snapshots; the log only names them.

**Chunks.** Ids and large jobs' cells outgrow memory, and are kept on disk in immutable chunks, for months if a release is long. They are not sealed under the day's key, which could then not be dropped.
Each series of chunks has a key of its own, derived from the storage secret and the series' purpose and kept in the state. A chunk is sealed with its name, which is a hash of the public
causes of its contents. So hosts can pass chunks between groups in the open, and only the list of names and keys needs RA-TLS.

**Durability of keys.** A host accepts a log entry that names a new key, or a snapshot, only after its enclave has taken the sender's keyring and the host has synced it. So a key is on a majority
of disks by the time that its entry is committed, and every disk can read its own log. A disk whose keyring does not unseal gets another key for the host's files, so those do not unseal either, and it counts as empty.

**Freshness.** The enclave's time is the latest witnessed time that it has verified or had from a fresh peer, and it never falls. It is fresh once a state's catalog holds this process's nonce, or a fresh peer
has given it the time. Upload keys are erased from the keyring 24 hours after their last slot, by that time.

**What it does not claim.** A broken chip that is admitted to a group gets the keyring. It cannot read logs whose keys have been dropped, unless the operator also kept the old keyrings and their chips. And since it can forge
a state that honest enclaves will carry forward, daily keys do not heal a group afterwards: that takes a new group.
