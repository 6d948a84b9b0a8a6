# Counting in two stages

## The problem
[On 31 machines](where-the-time-goes.md) one node counted a slot at 14 to 22 µs an upload, while three quarters of its triple's cores were idle. So a shard could count about 52,000 a second, and a real peak hour would take 34 minutes (extrapolated). All of that came after the slot had finished, and the aim is two minutes.

## The options
Those that lost were reckoned, and not built.

| Option | At the peak | Against it |
|---|---|---|
| More shards, and nothing else | Two minutes at 40 µs needs 36 shards for each triple | Each release sums 36 partials, and each offer has 36 keys |
| Count one shard on many cores | A sixth of a triple's uploads take 4 to 12 minutes, divided by the cores | The order of a token's uses and the table of ids are serial, and it is more code in the enclave |
| Count batches as they are committed | Nothing is left at the finish | A seal may drop what was counted, and the order changes, so it needs undoing |
| Keep the state warm between slots | Saves 50 s of rebuilding ids | A second path beside recovery, for time that is spare anyway |
| **Count the sealed prefix an hour early** | Only late uploads are left | Chosen |

When the floor finishes slot *s*−1, it has sealed the segments that hold nearly all of *s*. No segment below *s* can open after that, and marks no longer change those. So they are a fixed prefix of what *s* will hold, and counting them is no guess.

## What it gained
`tally bench --peak-hour 200000 --jobs 200 --tokens off`, with 1% of the uploads late. These are debug builds on a machine at a load of about 100, so the times are rough. The same programs run in both rows: `--seconds 0.001` raises the floor before the first stage can get far.

| | Counted early | From the floor to the close, s | To the last small release, s | CPU for an upload, µs | Read, MB | A node's memory, MB |
|---|---|---|---|---|---|---|
| One stage | 0 | 2.84 | 8.4 | 16.9 | 157 | 216 |
| Two | 198,000 | 0.43 | 5.9 | 17.5 | 172 | 216 |

Each row is one run. The same work is done, earlier. What is left is mostly the 200 releases, which does not grow with the uploads.

The full size has not been run.

## What the design missed
- **The agenda must show the finish, and not only the log.** A key that is offered during the hour joins the count. A count that went by the log alone could close the slot without it, and the two keys would then have rival checkpoints of one slot.
- **Closes of a key that is not on offer yet dropped the count.** They were planned alone, each hour, just when the slot finished. They now run beside it.
- **An hour is long enough to lose what the count builds on.** So the second stage looks again for its enclave, its secrets and the earlier chunks, and starts again if one is gone.
- **A failure in the first stage is no trouble.** A checkpoint that is gone may be logged as lost only after the finish, so `tally status` would have failed for an hour. The node stands aside and tries again each minute. Only a section that the enclave refuses is reported early.
- **Giving up the permit while waiting is not enough.** Two first stages of twelve minutes would still hold up a count that is due. They have permits of their own.
- **An idle shard has no first stage**, or its mates would poll it all day.

## The judge
A tap on each enclave's socket notes which checkpoint each state began as, and which sections it counted. The simulated kernel keeps all that stores ever wrote. After a run, each close is compared with a plain reading of whole batches.
It needs no key, and checks order, which totals cannot show. It does not check the pages of digests, which the judge of verdicts covers.

| Planted mistake | Caught by |
|---|---|
| An unfinished slot is taken for an empty one | The judge, in both of two seeds |
| The second stage reads nothing more | The judge, in one of two |
| A release goes by the last slot, and not the last close | A test of the agenda, and one of two seeds |
| A count's id leaves out its checkpoint | A test of the agenda |
| A late mark changes a chain; the first stage takes more than a prefix | A test of random logs |
| A store that lacks a segment says that it is empty; a header is not checked | The store's tests |
| A count keeps its permit while it waits | A cluster with seven shards |
| A count does not wait for its enclave to read the offers | **Nothing, in 20 seeds.** Simulated enclaves hardly lag. The enclave refuses such a section, so it costs a retry |
