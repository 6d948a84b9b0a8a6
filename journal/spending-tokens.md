# Spending a token once

## The problem
An upload names nobody, so anyone could send a million. A token a day cures that only if a second upload with it is never counted,
while a retry of the first still is `saved`; and groups must not have to talk to each other for each upload.
The two sets described here were later replaced: see [one-table-of-ids.md](one-table-of-ids.md).
The options below were weighed by argument. Only the figures at the end were measured.

## Where a token is spent
| Option | Verdict |
|---|---|
| At the front, in the clear | It would spare aggregators the bad ones. But the front could move a token to an upload of its own, a spend and a count would be two commits, and the operator would hold the tokens |
| In one set for all groups | A second consensus on every upload's path |
| **Inside the sealed upload, in the same Raft command that counts it** | One commit. The token picks its group, so no other need know |

The replica that opens an upload checks the signature, once, and Raft carries 16 bytes of it. A bad token is refused there and then, and costs
no log space. The set belongs to the group and the day, not to the key: a change of readers gives a group a second key in one day.

- **The order of the two sets matters.** A refused upload's id must not be kept, or its retry would be told `saved`.
- **The id is the nonce, not a hash of the token.** PSS is salted, so one nonce can have many signatures.
- **A forgotten day takes no more tokens.** The set is dropped by the command that closes the day's last slot. A key minted for that day afterwards
  has open slots until the next close, and would have taken every token again.
- **Checking a batch by the product of its signatures** would save most of the RSA. It is unsound here: a blind signer will sign the product of any
  number of messages for one token, and the product is all that the test sees.

## When the groups change
This choice was later reversed: see [one-lineup-a-day.md](one-lineup-a-day.md).

`keys[nonce mod n]` moves most tokens when `n` changes, and old offers stay valid, so a token counts once for each list of groups in a day.
Rendezvous hashing would move only `1/n` of them, but a phone would need every key's entry to learn its group, where now it reads one, and
the bound for one token would be the same. Freezing the list for a day would keep a failed group on offer. We took the bound, test it (A29), and
the auditor notes such days.

## The phone
- **A check-in never calls the issuer.** Our first plan had a phone without a token fetch one on the spot. The issuer would then see the account a
  moment before the front saw the upload, and blinding would have bought nothing. It now stops with `no-token`, and keeps its warnings.
- For the same reason the token picks the key only in a check-in. A fetch reads the ledger too, and reads a key at random.
- The SDK takes a second `Https` for the issuer, so the object that holds the credential is never given an upload.
- A phone that is shown a second key for a day refuses, and does not fetch again. An honest ledger keeps a day's first key.
- **The crash test found a bug.** A fetch that had nothing to ask for wrote nothing. With one write that failed unsynced and then a kill, the phone
  read its tokens back, said that it was stocked, and lost them at the next power cut; with the issuer down it could then not upload. A fetch now always writes.

## Figures
One run on the busy Xeon, in the `dev` profile: a set of 40 million ids took **958 MB** resident, and 610 frozen parts of 1 MiB in a checkpoint.
Rebuilding its index from those parts took 18 s, while a build ran on the same cores. A replica that restarts late in the day pays that, where
without tokens it holds only two hours of ids. An upload grows by 354 bytes, and an offer by 774.

**A second reading** of `enclave/rsa-batch`, by a model that ran nothing, found no fault in its arithmetic, padding, `unsafe` code or fallback; but at `e104465d` nothing measured its time on tokens, and its fuzzing compared only verdicts under one key.
