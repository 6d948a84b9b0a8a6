# What the attacks and accidents found on nodes

The attacks and accidents had been written against Raft groups. Their ports failed 16 of 243 on nodes, and one test of the commands failed too. Each failure was traced.

## Faults of the nodes
| Test | Cause | Fix |
|---|---|---|
| `a36_` | Shards followed the last offered build that any **one** endorser vouched for. No node runs such a build, so no key was ever drawn again. With tokens on, a day's first offer needed no endorser at all | The last build needs the whole quorum, for its own day or the day in hand. A day's first offer binds only if some phone may have accepted it |
| `a36_`, once it also asked for the release | Every node waited for an enclave of that build, and called itself not serving. Nobody could close its key's slots, so its day had no release | A build that phones refused is not needed. Its slots close as unused, but only once the batches show nothing under its key, since an app may have heeded fewer endorsers than we think |
| `a_group_that_is_in_no_backup_` | A drained shard's last key was lost with the disks. It gets no other, so its probes failed, and the floor waited a day for every shard | A node answers a probe once every node has said that it lacks the key |
| `f10_a_replacement_` | A replacement could take its build only from the ledger, which had lost it | It asks the other nodes, and checks the hash |
| `k22c_a_power_cut_that_spares_` | [Sealers ignored lineage](sealers-accept-lineage.md) | |
| `…_one_followers_disk_hangs` | A store confirms a probe that it has without a sync. So an idle writer went on naming a hung store, and with two of them called itself serving | A store refuses probes while the node's own probe of its disk hangs |
| Eight tests of F13 | A node without keepers said that it waited for the ledger, or for "most of the stores and keepers". One that was starting, or slow, was not named | Keepers come first among the reasons, by name. All that follows those waits then passed |

Demanding the whole quorum on the offer's own day alone would have been the smallest fix for `a36_`. But when the quorum rises, the new endorser vouches only from that day on, and shards would have gone back to an older build.

For the lost key, closing its coming slots as unused was the other option. It leaves the present hour open, which may have uploads, and so still stalls for a day if the key is lost in its last two hours.

## Tests that were wrong
| Test | Why | Now |
|---|---|---|
| `a56_` | Its control sealed counts under a secret drawn by hand, which has no chain for erasing them | It uses the key's own secret, which ends on the same day. Both refusals are as they were |
| `…_answer_too_slowly_for_any_receipt` | Keepers that take 4.3 s stopped Raft's receipts, but nodes wait 6 s, and saved the upload | They take 7 s. Every assertion stands |
| Three of V8 and OP86 | They expected faults, or words, that only Raft has | Each demands what nodes do: receipts go on, the wait is named, and the release is whole |

One race was found by reading. Tests take a node's `log_size` to mean that an entry has had its effect, but its enclaves read the log a moment after it does. It is now the least of them all.

## A release was published again for ever
With two triples and brief outages of one, 22 of 300 releases were still being published 25 s later. A draft had gone to the other triple, and its numbers to the shard's own. A store keeps a draft, and its task, until it has the numbers.

| Option | Verdict |
|---|---|
| Delete a draft once the ledger has its numbers | Mates would copy it back from each other, unless repair too asked the ledger. And after a restore the draft may be the stores' only copy |
| **A node that holds the draft keeps the numbers too** | Built. The rule for deleting is as it was. A draft whose secret no node has is deleted if the ledger has the numbers |

## A token's second upload
A host sees each slot's distinct digests and its first uses, so their difference tells it nothing new, and the enclave is unchanged. Any number of nodes may count a slot.
A gauge of the last slot would need each node to read all its digests, and a plain counter would count rivals twice. So a node adds its figure once the log shows its own close. It is lost if that node stops in between.
