# Verdicts that need no key

## The problem
A receipt needs the upload's key and an enclave that may open the upload. So a phone could not learn whether its upload had counted once the key had expired
([S11](bugs/s11-no-verdict-after-the-key.md), PH12), once the build was retired (JO3), or once the user had forbidden it to send those bytes again (H15). It gave the events up.

## The design
Hosts keep each closed slot's digests for seven more days. A phone names its key, its slot and four bytes of its digest. It gets one bucket of that list, a Merkle proof of the bucket, and a proof that the root is in the ledger.
The enclave has no part in it, so no build needs endorsing again, and groups that run old builds answer too.

Only the chosen options were built. The rest is argument.

| Where the root goes | Verdict |
|---|---|
| Under the close's mark, as S11's page proposed | On Raft every replica computes the mark, so old and new hosts would disagree. If the leader supplied it, an upload that raced the close would spoil the list. Every close would also pay for a tree |
| Nowhere: the front says so | A front or a relay could then have events counted twice, which today only a host can |
| A new kind of entry | Earlier auditors call it malformed, and earlier ledgers refuse it |
| **A `Nonce`, logged when a phone first asks** | Only hosts and the operator may log one, and both could already cause a false `refused`. Closes and nodes' files are as they were |

| How absence is proven | Verdict |
|---|---|
| Two neighbours in a sorted tree | Two proofs, cases at both ends, and two hashes to compute for each upload |
| **One bucket, which the digest picks** | One ordinary inclusion proof, which phones verify already |

## Raft had no digests
Nodes had the lists already. A replica's host sees only sealed verdicts, so it cannot tell which uploads of a command counted. It lists them all, unless none did. So a list may hold too many, and never too few.
Absence is then certain. Presence is certain only if the list is as long as the close's count. Otherwise the phone is told `closed`, and erases its events as it would after `saved`.
That was [RC70](bugs/rc70-a-spent-token-spoiled-a-list.md). Later builds say which uploads counted, so their lists are exact.

A command carries its digests in a last field, and a checkpoint has them just before the enclave's manifest. Earlier hosts pass over both, and propose none. So each list counts the uploads that it accounts for,
and is used only if the witnessed close has that number.

## What it costs
These are reckoned, and not measured.

- 16 bytes for each upload on every replica or store, for eight days: 5.1 GB over all groups for 40 million phones. Raft's log grows by as much for each upload, and its host hashes each once.
- At most one more entry of 33 bytes for each key and slot. The first phone to ask about a slot needs a second view, a second later.
- A phone whose group is down holds its upload for up to seven days, and makes no other meanwhile. It keeps its events. It used to give up after one day, and might then have drawn another group.
- An inquiry is the only read that a relay passes to a front.
- Anyone can ask, and a host builds one list at a time. A stranger can so delay verdicts, and keep one core busy.

## What is left
The list is gone after seven days, and with a group that is removed or a slot whose stores are lost (JN16). A drained group may still be removed once its last key has expired: to wait for its lists would add six days to every upgrade.
The fleet's simulated phones and the second phone make no inquiries, since their judges know only receipts.
