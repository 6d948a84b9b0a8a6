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

## Attacking it
The plan was to attack this design on paper before building it. That is not what happened: the attack came after a first build. It was a reading of this page and then of every line of the enclave,
as an operator would read them who may clone enclaves, replay and reorder anything, log anything, and run builds of his own. A reader who has the code is drawn to what the code already thinks about,
so this is weaker evidence than an attack on the design alone would have been.

### What held
| Attempt | Why it fails |
|---|---|
| Restore new counts with old ids, or change the state between two parts of a snapshot | The manifest fixes each sealed part's hash and place, and all parts are captured under one lock |
| Withhold a chunk of ids, or give a clone's in its place | The state counts nothing until it has every chunk. A chunk opens only under its name, which follows from the fingerprints in it |
| Have a day's ids forgotten, and count its commands again | A forgotten day is closed under every key, and snapshots remember that |
| Count one command in two lanes at once | Deduplication and counting happen under one write lock |
| Give one key's partial aggregate twice, or another range's, or a keyring in its place. Replay or reflect a connection | The enclave lists the keys itself, and each message begins with a label inside the TLS connection |
| Have a build that is no reader ask for counts, or log an honest public key under other terms | The readers come from the keyring, travel in the sealed command, and are checked against the peer's quote |
| Supply chunks from a key of the operator's own build, under honest names | They need the honest chunks' secret. His tables can only saturate a sum |
| Choose so little memory that the sort goes wrong, and one cohort gets several rows of noise | Columnsort holds back enough rows for any size of tile, down to one row. Each tile is sealed with the number of its write |
| Draft a range many times, and reveal two drafts, or one draft's numbers under another's entry | The numbers are sealed with their entry, and the enclave's own catalog must show that very entry as charged |
| Learn counts from sizes, errors or chunk names | Sizes follow from the ledger and the number of uploads. Names are hashes of ids, and a release's hash is salted |
| Start from an old keyring, with an old checkpoint or with a lying witness | Only a checkpoint that holds the new nonce is fresh, and its time is the median of the cosignatures. That needs a quorum of three or more |

### What did not
- **A keyring could be overwritten while its data was kept.** A replica that cannot unseal its folder sets the data aside, in case the cause is only the wrong chip or build. The host kept only the first keyring that ever failed,
  and the operator was never told to delete it. So after one such accident, starting a group on the wrong build would have made its data unreadable for good. Now every such keyring is kept.
- **Opened records were freed without being wiped**, because they had been moved out of the buffer that wipes itself. That is mended. Large jobs' pages and the TLS library's buffers are still not wiped.
- **Freshness passes from peer to peer.** One enclave of the group that has been left running with an old time makes every old disk usable, even disks from after that time, and even if it holds no key itself.
  An enclave that is not fresh also gives its expired keys to any endorsed chip. Refusing would not help, since a broken chip can claim to be a fresh peer. Both remain, and the threat model says what follows.
- **A sealing key that is proposed two days late can hold up a follower.** A leader would have to be paused between syncing the key and proposing it. Every replica then drops the key at once as too old, so a follower that was away at that moment
  can fetch it from nobody, and waits until a checkpoint replaces the entry. This is from reading alone. It loses nothing, and remains.

### The test
`crates/aggregator/tests/hostile_host` makes 115 random moves for each seed, against real enclaves of two groups and one build that is no reader. There are 24 sealed uploads, half of them with tokens, three upload keys, a witnessed log,
and a small job and a large one without noise. Each upload names a cohort of its own, so a release shows which uploads it holds. Every draft is checked, and not only those that the host has charged:
the test has the witnesses cosign a second history for the purpose. One seed in four is run again with other counts, and the host must see the same sizes, errors and chunk names. The test does not measure time.

10,000 seeds passed, in one run of four minutes on eight threads. They reached:

| What | How often |
|---|---|
| Drafts that held uploads, of the small job and of the large one | 24,706 and 17,329 |
| Ranges released with uploads in them | 22,041 |
| Refusals to reveal a draft whose range was charged for another | 10,033 |
| Snapshots restored, and spliced ones refused | 59,887 and 47,662 |
| Mismatched verdicts refused | 7,517 |
| Refusals to open uploads under an expired key | 40,304 |

The first two versions of the test broke no promise and proved nothing. In one the chip had no endorsement, so every handshake failed, and in the next the uploads counted zero, which is an empty cell.
Both were caught only because the test demands that its schedules reach releases with uploads in them.

Nine bugs were planted, and the 200 seeds of `make test` caught each. Seven failed within the first ten seeds. The hardest was a restore that ignores the manifest's hashes, which took between 9 and 72 seeds in five runs,
because the spliced parts must still decode and an upload must then be counted again.

## Results
| | Before | After | Goal |
|---|---|---|---|
| Measured lines, with comments and blank lines | 17,976 | 11,312 | 9,000: missed |
| Libraries | 108 | 41 | 45 |
| Processor time of a check-in, all servers (median of seven alternated runs) | 505 µs | 491 µs | At most 5% more |
| The aggregators' share of that, host and enclave together | 123 µs | 127 µs | |

The total did not really fall: the boundary [costs about 2%](#what-it-costs) of a check-in.

Two things broke that the design had not foreseen, both because one process became two:
- **An enclave can freeze while its host runs on.** The host kept its leadership and answered nobody. A test of the console found this. The host now watches its enclave.
- **A keyring can be older than the log beside it.** Keys were fetched only for what came from a peer, so a replica whose keyring file alone had gone back never got an upload key that its own log named.
  The independent check found this. A replica that has caught up now fetches every key that its state needs.

## What it costs
The host now sends every upload to its enclave over a socket, and every replica unseals the commands in its log. The bar was that a check-in may cost at most 5% more CPU, over all servers.
We ran `4cca007`, from just before the split, and `43ba754` in turn, seven times each, at 2,500 check-ins a second in the default deployment. These are the medians, with the ranges in brackets.

| | Before | After |
|---|---|---|
| All servers, µs for each check-in | 505 (448 to 529) | 491 (471 to 534) |
| The three aggregators, hosts and enclaves together, µs | 123 (110 to 129) | 127 (124 to 140) |
| p99, ms | 79 (73 to 83) | 77 (76 to 79) |

**The bar is met, but the split is not free.** The lower total is the machine's drift: two of the seven pairs were over 5% dearer, and one was 7% cheaper. The aggregators were dearer in all seven.
Measured against the relay and the issuer of the same run, which the split did not touch, they cost 9% more. That is about 11 µs, or **2% of a check-in**. We did not profile where it goes.
Every check-in was saved, and every release matched. [All the runs](measuring-the-bars.md#the-enclave-split-a-small-cost-on-a-drifting-machine) are listed.
