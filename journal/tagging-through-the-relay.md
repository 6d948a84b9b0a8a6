# A front could tag phones through an honest relay

**Problem.** The relay fetched the view from a front, kept it for as long as the front's `Cache-Control` said, and fetched an entry or a blob when a
phone first asked for it. So a front could answer `no-store`, show each phone an offer with its own set of models, and later see which entries
that phone lacked. That is a cookie. An outside test tied eight uploads of eight to their accounts with it. We had thought of this for `since`
([oblivious-http.md](oblivious-http.md)) and had mended only that one case.

The same fetching was an amplifier. A stranger could make the relay ask the front for any blob or proof, and could ask the gateway for an 8 MB blob
with a hundred bytes, which the front then copied and encrypted whether or not he took it.

**Options.** Only the last was built.

| Option | What is left |
|---|---|
| Cache for a fixed time, whatever the front says | The first request for each entry still reaches the front, and it still chooses the offer |
| Fetch all that the front's view names, before showing it | The front still picks among all logged offers, and can give each relay its own |
| **Copy the whole log, and replay it as a front does** | The relay holds the entries as well as their hashes |

The last is also the least code, since fronts and relays now share `log-copy`, and the relay's cache is gone. A front is asked only for the checkpoint,
for bundles of entries and for the blobs that the current offer names, on a timer.

**What else a front could vary.** We went through everything that passes from a front to a phone.

| It could | Now |
|---|---|
| Log a new offer between any two phones. An upload names its offer, so the front would know when the phone had read it, and from the delay how much it had to download | Once read, an offer is shown for at least a minute. The checkpoint stays fresh, so that two relays seldom disagree |
| Withhold a list, so that only phones which hold it already go on to upload | An offer is not shown until its lists are here |
| Make the view of a phone that was last seen long ago exceed the phone's limit | A view includes at most 64 KiB of entries. That also bounds an encapsulated read |
| See that some phone wanted a model | Models are fetched with the offer |
| Answer one upload with its own `Retry-After`, status, or megabytes, and look for them on the network | The relay writes its own refusals, and passes on only a 200 of bounded length |

A model's file that cannot be had does *not* hold up the offer. Our first design treated it like a list. But then one lost or huge file would stop every
upload at the next midnight, and nothing is gained: a phone uploads with or without a model, and the file is missing for all alike.

A relay that hears from no front for five seconds refuses views. Without a cache lifetime it would otherwise show its last slot for ever, and phones
would seal their day for a slot that has closed.

**Another amplifier** was on the front itself. It encoded a bundle of entries afresh for each request. With 4 MB of entries, a hundred requests whose
answers were never taken grew it by 279 MB, and 36 were refused. Bundles are now encoded once and shared.

**What is left** is in [the threat model](../docs/threat-model.md).
