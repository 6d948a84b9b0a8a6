# A check-in is one GET and one POST

**Problem.** The first design had a phone fetch a common view, then fetch its consistency proof and any entries
that it had not seen from immutable URLs. A phone that was last seen a day ago always needs a consistency proof
and a new key, so that is three GETs and a POST. A request costs the front about 7.5 µs before TLS
(`transport.md`), which is the same order as everything else that we do for a check-in.

**Options.** These were compared by counting requests and bytes; only the last was built.

| Option | Requests | Bytes in the view | Cache keys for each checkpoint |
|---|---|---|---|
| Common view, separate proofs | 4 | least | 1, plus one for each old size |
| Common view that carries a day of leaf hashes, so that any phone can build its own proof | 2 | about 4 KB more (some 130 entries a day) | 1 |
| `GET /v1/view/{size of my last checkpoint}` | 2 | one proof more | one for each old size |

**Choice.** The last. The view also carries the day's key (unless there are many) and whatever the offer names
that is newer than the phone's checkpoint.

It tells the front the size of the phone's last checkpoint, but so did the URL of the consistency proof, on the
same connection. The answer is still the same for every phone with that size, so caches can serve it, and the
phone checks all of it as before.
