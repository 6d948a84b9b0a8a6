# Waiting for a proof

## The problem
[A late verdict](bug-s11-no-verdict-after-the-key.md) had two limits that each erased a day's events, though the servers could still have proven it.

- A phone that got no proof on two days gave up. A front gave 80 proofs a second, so a crowd that came back after an outage could cause that. So could two dropped connections.
- A phone gave up on a proof of over 16 parts. A part has up to 250 KiB of the log between the sealing and the close.

Tests showed both: a phone erased its warning on its second day of asking, and so did one whose proof had 17 parts. Of 400 questions at once about an empty hour, a front refused some with 503.

## The options
Only the chosen ones were built.

| For a proof that does not come | Verdict |
|---|---|
| Raise the front's limit | It moves the loss |
| Wait on only after a 503 | Nobody signs that, and a dropped connection would still lose the day |
| Set the upload aside, and seal the next | No delay, but several uploads would be in doubt at once, each with its own flags on every row and its own hours covered |
| **Ask for as long as the servers keep the digests** | Chosen. It removes a rule and a stored field |

| For a long proof | Verdict |
|---|---|
| No bound | A front could spend a phone's data without end, one padded entry at a time |
| **Store how far the proof has got, and read 16 parts in a check-in** | Chosen. A checked part holds under every later checkpoint, so it just moves the stored `log_size` on |

Progress is written after each part, since the system may end the app at any moment. That write takes the usual fixed time and size, and whether it happens follows from the log and the network alone (P7).

A front now limits only what it asks of nodes. The rest of a proof is a read of its log, smaller than a view may be.

## What it costs
A phone seals nothing while it waits, which can now be until its upload is eight days old. Its new events are kept, within the usual 1,000 different rows of a table, and count late.
If no proof ever comes, the rest of the upload's own day is by then too old for jobs by whole days. The relay sees one ciphertext for that long, which it could cause before only for about three days.

An upload that an older SDK sealed has no `log_size`, so the proof that it did not count is the whole log, at 4 MiB a check-in. A phone that runs once a day can read 24 MiB in time.
