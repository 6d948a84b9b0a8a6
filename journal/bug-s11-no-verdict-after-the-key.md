# S11: a phone that stays away until its upload's key is gone loses that day

## The problem
An upload has left, no receipt came, and the phone reaches no server until the next UTC day has ended. Its key is then erased, and nobody can write a receipt.
The phone sees the same whether the request was lost or only the answer. To carry the events counts them twice in the second case, so it gives them up, and loses them in the first.

## What the phone does
It tries three times in a run, carries an upload of which no byte left, and sends an old one again before it believes that the key is gone.
A run that is likely to be the day's last now goes on for its spare seconds, with pauses that double from 3 s. We have not measured what that gains in a fleet.

## The options for the rest
Only the last was built, and only for nodes. A Raft group forgets a day's ids with its key, so there the bug stays.

| Option | Verdict |
|---|---|
| Carry if the slot's close says that it had no uploads | Safe, but in a real fleet no slot is empty |
| Carry after a 503 | Nobody signs it, and a front may say it after a timeout, of an upload that then counts |
| A new connection for each upload, so that a dead link shows before a byte leaves | A second handshake for every check-in, and it only narrows the gap |
| Keep keys for seven days | Whoever breaks a chip could open a week's recorded uploads, and not two days' |
| Keep the digests for seven days, and have the host say "absent" | A host can lie already, but a relay cannot. It could then have any phone's events counted twice |
| Store each upload's receipts when it is opened | The upload that matters was never opened |
| Seal the question to today's key, and answer with that message's receipt | A second kind of plaintext for the measured code, and one that must leave the enclave |
| **Keep the digests for seven days, and prove the verdict against the close's mark** | It needs no key and no change to the enclave. Stores hold 5.1 GB of digests for 40 million phones, against 1.3 |

## The proof
The mark must stay the hash of the whole root, since the enclave checks it. So the phone is given the root, whose manifest is sealed, and reads only its last 32 bytes: the hash of its last part, which is now an index of the pages of digests.
That changed no stored format. Each page has a Merkle tree over leaves of 64 digests, and a leaf says what range it is all of, so one leaf proves either answer.
Leaves by a digest's first bits would be simpler, but one token can buy any number of listed uploads, and their sender could swell a leaf.

A root has 70 bytes for each 4 MiB of the day's ids and cells, so I reckon a proof at 2 KB in a small fleet and 13 KB for 40 million phones. Beyond about 14 GB of cells in a shard's day it would not fit an answer, and the phone is told that there is none.

**No promise is weaker.** Keys are erased as before. A carried upload is charged in full, under the same bounds of twice and seven days (P2). Whether, when and what a phone asks follow from its ciphertext and the network (P7).
A phone of version 0.1 never asks. The question names an upload, as the retry just before it does, and always goes by Oblivious HTTP, so relays needed no change and still pass on no read in the clear.
It uses the gateway key of the present offer, since the upload's own may have been retired. Anyone may now read a slot's digests, and so learn how many uploads it lists. A relay could already learn a verdict by sending the upload again.

**How long to wait for a proof.** To give up at the first failure would lose a day to any short outage. To wait for seven would let an old front stop a phone's uploads for a week, and have it show one ciphertext for that long.
So a phone waits out the day on which it first asked, and asks once more. A stranger who takes all of a front's 80 proofs a second for two days can still cost such phones that day. [This rule, and the bound of 16 parts below, were later replaced](waiting-for-a-proof.md).

**A second reading**, by a model that ran nothing, found that no relay or front can forge a verdict, and that P2 and P7 hold; but a phone accepted any logged close, so whoever could log a second one, with no uploads, could have counted events carried and charged again.
That is the operator or an aggregator's host, and the audit did not flag it.

## Only the first close counts
A proof of inclusion cannot show that an entry is the first of its kind.

| Option, weighed on paper | Verdict |
|---|---|
| The ledger refuses a second close | It does so for honest nodes already. The operator runs it, so it binds nobody else |
| An enclave, which replays the log, vouches for the close | A new statement in the measured code, and a quote to check on the phone |
| Show every entry since the upload's offer | The phone need store nothing, but that is up to two days of log |
| **Show every entry since the checkpoint that the upload was sealed under** | Chosen. It is usually under two hours of log. An earlier close cannot have counted the upload |

Only `refused` needs them: a false `saved` loses the day, as withholding the proof does. Entries that do not fit in one answer come in up to 16, so a day on which many jobs renew costs no verdict.
The question now tells the gateway that checkpoint's size, which all phones share that read the log in the same moments. The audit reports such a close as `second-close`.

This mends the proof, and not the receipt. A host that opened an upload holds all three of its receipts, and can still hand over the wrong one, as the threat model says.

## Measured
These are single runs of `tally fleet --core segments`, with 22,550 check-ins. One upload in ten and one receipt in ten are lost, and retries come up to a day late. No promise was broken.

| `days_lost` | Without proofs | With |
|---|---|---|
| `workloads/late-retries.toml` | Not run | 1, or 0.004% |
| The same, without the SDK's two retries at once | 167, or 0.74% | 46, or 0.20% |

I did not trace the 46. Three lost uploads in a row, after which events are carried no further, would explain about a third.

These single runs came after phones began to [wait longer for a proof](waiting-for-a-proof.md). No promise was broken.

| `days_lost` | Raft groups | Nodes |
|---|---|---|
| `workloads/late-retries.toml` | 2, or 0.009% | 1, or 0.004% |
| Half a day with three outages of the front, in which 0.1 lost 201 of 6,074 | 0, with 204 held for the next day | 0, with 218 held |
