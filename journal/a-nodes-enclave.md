# A node's enclave, its keys, and two builds

## The problem
The enclave was made for a Raft replica: one group, one state that lives for months, and a count *before* each receipt. A node gives receipts first, and counts later, on any machine, from a checkpoint.
Two experiments on the old requests showed that they could not be used as they were.

- A state whose catalog lacked an offer answered `Count` with success, and counted none of its ten uploads. That is safe only while no receipt has left.
- Four slots of ten uploads were closed. An empty state and a snapshot of the second slot each made the release without complaint. Only the host had prevented that.

Privacy had to stay independent of the host, partials had to keep their format, and the enclave was not to grow.

## The requests
| Question | Options | Choice |
|---|---|---|
| Receipts | Seal their keys, and write them in a second call on the host's word. Or return all three at the opening | All three. The host could ask for any of them anyway, so the second call guarded nothing. This saves a round trip and a sealed message a batch, and costs two more HKDF expansions an upload. Neither was timed |
| The catalog | One in each state and checkpoint, as before. Or one for the enclave | One. Loading a checkpoint would otherwise replay the whole log, for every shard and slot. A state may now meet a catalog that is behind its checkpoint, so each use of it must fail or keep the counts |
| A checkpoint's name | The enclave defines the whole file. Or it reads only the manifest at its head, and hashes the rest | The head. The host can add its own fields, such as the digests' hash, with no change to the measured code |
| A key's two secrets | New fields beside the upload key. Or ordinary sealing keys, whose names follow from the key and its day | Ordinary ones. The keyring's format, the rule on endorsed days and `require_for` then apply unchanged |
| Both kinds of host in one binary | Any request in any enclave. Or two kinds that share no keys | Two kinds. Otherwise the argument for privacy would have to cover every mixture of old and new requests |

**Ids.** A replica spends 64 bits on a token and 44 on the upload, to tell a retry from a second use. A node need not tell them apart, and two tokens that collided would now lose an acknowledged upload unseen.
At 100 million uploads a day, 64 bits collide about once in ten years for each shard. Widening the table's name would have changed what replicas and the issuer have stored.
Instead both halves now come from the token, and a name whose first 64 bits are taken is hashed again. That gives 108 bits with no change to the table.

**A mistake.** The first guard on partials looked only at the closes that the enclave had seen. A slot with no close passed, so a node whose log was behind the coordinator's would have given a short partial.
Reading found it before any run did. `no_partial_comes_from_a_checkpoint_that_skipped_a_slot_or_from_a_log_that_lacks_a_close` covers it.

## Size
These are the lines that `tools/measured` counts. The second column comes from deleting, in a scratch copy, all that only groups need.

| | With groups | Without |
|---|---|---|
| Before | 11,843 | |
| With the node's requests | 12,347 | 11,741 |
| And with tiles' paths and bundles, which no request reaches, moved to `log-copy` | 12,270 | 11,664 |

So reusing the state and its counting was not enough for the limit of 11,700. Of the 606 lines that go, 481 are whole files: `src/groups/` and both `replica.rs`. The rest are the old requests' variants,
the keyring's group and identity, forgotten days, `IdTable::contains` and `Advance::pages`. A host must go on running the previous build, so the requests that stay must keep their numbers. That is not counted above.

## Keys
Raft ordered keys in its log. Nodes have only the ledger, so what a keyring needs is a function of the catalog, and each node *pulls* what it lacks. Only a new key is pushed, since it is not logged yet.
Two nodes that are asked at once may each draw one. That is harmless, since a shard's keys share the day's ids, and all nodes then settle on the last to be logged.

Replacing a key only once *every* node lacks it would stop receipts while two disks are empty and the third machine is away. So a key is replaced once every node has been asked, whether it answered or not.
Only calling its slots lost needs every answer.

A day's last secret may seal a draft that was charged a moment ago, and a proposer that has not seen the charge says that no numbers are missing. So a node waits for over an hour of witnessed time before it asks.

## Two builds
| Option | Cost |
|---|---|
| New nodes beside the old, as with groups | Twice the processes, ports and stores for as long as the longest release, and folders to copy by hand |
| New shards on the same nodes | Tried first, on paper. Shards' numbers also choose the triples that keep their files, and draining one steers fronts away from its triple |
| **The same shards, with a build for each day** | The ledger must pin a shard's build for a day that tokens were offered, since builds do not share ids |

Restarting each node with a second binary was dropped too. A replacement machine needs the *old* binary as well, so nodes had to fetch binaries from the ledger in any case, and then no restart is left to do.
The price is that the configuration now starts programs on nodes, so a node demands the endorsers' quorum first.
A build draws keys only after most nodes run it, and an enclave with no keys may crash without taking its node down.

`workloads/upgrade.toml` broke no promise on nodes at a fifth of its rate, once with tokens and once with two triples and none. In another run, release 0.1's own enclave served a Raft group that
`tally upgrade --core segments` then replaced. The releases that spanned the change were exact.
