# A keeper's entries on disk

## The problem
A keeper held every register whole in memory, and the log's only grows. To start, it read its whole file, and then encoded each list as one frame: 403 MB for 200 MB of entries.

## The options
| Option | Verdict |
|---|---|
| A second file of old entries, never rewritten | It saves rewriting, but two files can be restored from different times, and every crash point doubles. Not built |
| Map the file | A bad block kills the process, and the simulator's kernel would need to map. Not built |
| **Read the snapshot's own frames** | Chosen. The format does not change |

A snapshot cuts a list into frames of 256 entries, and the keeper holds each one's offset and hash. Newer entries stay in memory until the file is next rewritten, which is after at most about 200 MB of any changes.

Each of those frames repeats the vote. So a file that ends among them would show a vote without its entries, which only a liar does. Such a vote is forgotten, and the keeper counts as empty.
Memory used to mend a rotten file at the next rewrite. Now a keeper that cannot read a frame then starts again in place, as a new process that is empty, and copies from its peers.

A rewrite must leave room for the small files beside it, so it is sized first. Encoding it to learn its size would read the whole archive once a second on a full disk, so each archive counts its bytes as it grows.
A keeper that starts again in place also drops its lineage, since the new process no longer holds what the old one did.

## What it gained
One run each of `cost::of_a_long_list`, with 200 MB, in the test profile on a busy machine:

| A start on | Before | After |
|---|---|---|
| Its own disk | 403 MB, 2.2 s | 38 MB, 1.1 s |
| An empty disk | 430 MB, 3.1 s | 456 MB, 2.9 s |

A list is copied from its end backwards, and counts only once it is whole. So a keeper that refills still holds all of it, until the rewrite that follows.
