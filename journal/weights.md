# Weights

## The problem
Every group got an equal share of the uploads, so the slowest set the limit for all. In [scaling.md](scaling.md), sets of machines that
were sold as alike held from 29 to 54 thousand check-ins a second each, and eight groups held 91% of eight times the slowest. An operator
who grows over years has machines that differ by more.

## The options
These were weighed on paper. Only the chosen ones were built.

**Who shifts the load.** A front cannot: an upload is sealed to one group's key, and with tokens only one group may take it. So phones
must, and all that they may go by is the offer.

| How an offer says it | Verdict |
|---|---|
| Several keys for a strong group, or several groups on strong machines | No change of format. But each step of share costs every phone 32 bytes, and 29 to 54 takes many steps; 64 groups already use 2,191 of the 2,500 bytes allowed |
| A list of weights beside the list of keys | A byte a key, but the two lengths can differ, and every reader must check |
| Rising bounds, one for each key | Two bytes a key, and an order to check |
| **A byte beside each key's id** | Chosen. No count can be wrong, and the byte's type refuses 0 as it is decoded. 64 groups cost 63 bytes more than before |

**The pick** is `protocol::pick`: a 64-bit lot modulo the total weight, and then a walk along the keys. The lot is the end of the token's nonce,
or random. Rendezvous hashing would move fewer tokens when weights change, but needs logarithms on which phones and aggregators agree
to the bit, and "fewer" is no help against someone who chooses his nonce.

**The default is 50.** With 1, no later group could be lighter; with 100, none could be three times as heavy.

## Changing them, with tokens
This rule now covers the groups as well: see [one-lineup-a-day.md](one-lineup-a-day.md).

Groups do not share the tokens that they have seen, so a token counts once in each group that some offer of the day sends it to.
New weights send it elsewhere, just as a new list of groups does.

| When a new weight takes effect | Verdict |
|---|---|
| At once | Each change would let every account count once more. Kept for deployments without tokens |
| From tomorrow | The first idea, and wrong. Tomorrow's offer is logged a day ahead, and an offer that was replaced still takes uploads |
| From a day that the command names | The command races the ledger at midnight, and a directory that is lost or comes back late changes a day midway |
| **From the first day on which the group has not been offered** | Chosen. The planner reads a day's weights from the log itself (`settled_weights`), so no state of the directory can change them |

So a day has as many weighted lists as it has lists of groups, and the bound on a token is what it was. The price is a wait of one to two
days. Aggregators do not enforce this rule: it protects against outsiders, and the operator, who can mint tokens, gains nothing by breaking it.
The auditor notes a day on which he does.

At first there was still a race, found by reading. A change of the directory restarts the planner, which could then plan a day's first
offer again while its last proposal was on its way. Both were logged. Now a planned offer is dropped, as it is applied, if another has got ahead of it.

The directory keeps each group's newest weight with a serial, and a merge keeps the greater, so order does not matter. The serial is the
operator's clock, or one above the last if that is more. A plain counter would start again on a ledger that had lost its disks, and lose to
the older weights that the fronts then give back.

## Can weights single out a phone?
We found no new way.

- The offer is the same for everyone, and the lot is secret: the issuer signs the nonce blind. So the operator cannot choose who gets a rare key.
- A rare key holds few phones' counts, but only the sum over all keys is released, with the same noise. He could already drop all uploads but one.
- A phone names its key when it reads the key's entry and when it uploads, so a rare key links those two, and a phone's reads on one day
  if its first check-in fails before sealing. That was so before. The rarest key had 1 phone in 2,000, and can now have 1 in 500,000,
  in an offer of 2,000 keys that anyone can see in the log. It names no account, and the next day has another lot.
- Someone who chooses his nonces can aim them all at the lightest group. He could always aim at one group, and needs no token to load it.

## What they gained
On separate machines, eight groups held 476,000 check-ins a second with weights and 457,000 without, which is within the noise of that search.
[Something else](scaling.md#relief-and-weights) was limiting them too.
