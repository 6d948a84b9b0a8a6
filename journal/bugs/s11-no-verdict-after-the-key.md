# S11: a phone that stays away until its upload's key is gone loses that day

## The problem
An upload has left, no receipt came, and the phone reaches no server until the next UTC day has ended. Its key is then erased, and nobody can write a receipt.
The phone sees the same whether the request was lost or only the answer. To carry the events counts them twice in the second case, so it gives them up, and loses them in the first.

## What the phone does
It tries three times in a run, carries an upload of which no byte left, and sends an old one again before it believes that the key is gone.
A run that is likely to be the day's last now goes on for its spare seconds, with pauses that double from 3 s. We have not measured what that gains in a fleet.

## Why we first left the rest
None of these was built then.

| Option | Verdict |
|---|---|
| Carry if the slot's close says that it had no uploads | Safe, but in a real fleet no slot is empty |
| Carry after a 503 | Nobody signs it, and a front may say it after a timeout, of an upload that then counts |
| A new connection for each upload, so that a dead link shows before a byte leaves | A second handshake for every check-in, and it only narrows the gap |
| Keep keys for seven days | Whoever breaks a chip could open a week's recorded uploads, and not two days' |
| Keep each slot's digests for seven days, and prove an absence against the close's mark | The way to go: it needs no key. It takes 4.5 GB for 40 million phones, a Merkle tree under the mark, and a new request |

## The fix, with PH12, JO3, Y4 and H15
Independent tests of `0a02a54c` showed the same loss in phones that were online throughout: in a group's outage of 26 hours (PH12), and after `tally build retire` (JO3).
A long suspension before sending (Y4), and turning domains off (H15), ended in the same way.

The last option is built, [with some changes](../verdicts-without-a-key.md), where its costs are too. A phone that gets no receipt asks for its slot's list, and waits while the group cannot answer.
When domains are turned off, it keeps only the upload's digest, and asks in the same way.

**Tests.** `s11_` in `nodes`, on both cores, through a front, a relay and the gateway. `inquiries` in `phone`, and `h15_` in `sdk`.

**What is left** is S11b: the list is gone after seven days, or with its group or its stores (JN16). Nothing then records whether the upload came. `known_issue_s11b_` shows it.

## How much of that can be fixed
A phone whose request was lost and one whose receipt was lost hold the same bytes. The first must carry its events, and the second must not. Only a record of the slot's uploads tells them apart, and the close's count does not, since the same count may or may not include this upload.
So once a slot's stores are lost (JN16), no fix is possible. Nor is one for a phone that stays away for longer than lists are kept, and keeping them for ever would take 640 MB more each day for 40 million phones.

A group that is removed is different, since its lists still exist at that moment. That part can be fixed, and is not. Neither option was built.

| Option | What it takes |
|---|---|
| `tally group remove` waits until the group's last list has expired | A small change to `verdicts_end`. Every upgrade would take six days more, and tests of faults such as `jn9_` demand that a group is finished on its fourth day |
| The removal copies the lists to the ledger's blobs, and fronts answer from there | A route for a whole list on both cores, and a way for a front to find it |
