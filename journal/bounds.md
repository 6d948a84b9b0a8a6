# Releases that are too large, and too many keys

*The sparse table and its limit of 1 GiB were later replaced: see [oblivious-counting.md](oblivious-counting.md).*

**Problem.** Review found that a partial over 1 GiB, or a release over the 64 MiB of a blob, was retried for ever.
Sparse counts are padded as if every upload named new cohorts, so with one counter and four cohorts an upload, 11
million uploads get there. The same padding made checkpoints grow without limit.

**Options.** None was measured; the figures are arithmetic.
- *Refuse the job at creation.* Its terms do not say how many phones there are, so this bans all large key spaces.
- *Cap the table, and drop new cohorts.* One phone could then push out another's cohort, which the noise does not cover.
- *Fail by the real size.* That depends on the counts, and would be told before any budget is charged (P7).
- *Stream partials and split blobs.* This moves the limit to memory, and padding still costs 96 bytes an upload.
- *Chosen: each job has room for so many uploads.* It follows from the job's terms, and the number of uploads is
  known to the host. `tally job create` says the room if there is a limit. A job with a million cohorts and up to four
  counters has none. A table that outgrows it is dropped, and its releases get a final answer, `too_large`.

The answer travels as a draft whose "numbers" are a fixed sentence. So it needs no new entry or command, and clones,
crashes and rollbacks are handled as for any release. Its share is charged, which costs nothing: no other release could use it.

**Cost.** The limit assumes ten bytes for each number, so some releases that would have fitted are refused. At k = 1
with no counter, the room is 3.2 million uploads. A partial near 1 GiB still needs a link that moves it in 20 s.

**Keys.** Every key leaves a trace in the state for good. A cap on the keys *for* each day bounds nothing, since there
are millions of days; a window round today would refuse a new group, which has no time yet. So the cap is on keys
*made* in one witnessed day: 64, where one or two are needed. It lifts by itself the next day.

We first stored that day beside the count. The P7 test then found two checkpoints two bytes apart: a group that makes a
key before it has read the ledger is in day 0, which encodes shorter. It leaked nothing, but the count alone is enough.
