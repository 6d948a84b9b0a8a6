# Inquiries from two pages

## The problem
An inquiry loaded its slot's whole list of digests and built a Merkle tree over it, and eight lists stayed in memory. One shard's peak hour has 18 million digests, and an unsharded one 108 million, or 1.9 GB. Anyone can ask, and the front waits for only 8 s.

## The options
| Option | For 18 million | Verdict |
|---|---|---|
| Keep the whole list | Below | What we had |
| Store the tree with the checkpoint | Reckoned: 36 MB more for each slot, and the hashing before each close | A new format, and old slots would still need the old way |
| A tree whose leaves are pages | A proof of 1 MiB | Phones in the field know today's proofs |
| **Keep one hash for each 1,024 buckets** | 35 KB. Below | Chosen |

A run of 1,024 buckets is a whole subtree, or the tree's end. So a path within it, followed by a path among those hashes, is the very path of the whole tree. It has about 32,000 digests, which lie in two pages.
The number of buckets depends on the list's length, so the last page is read first.

## What it gained
`cargo run -p enclave-host --example inquiries -- 18000000`, with and without `whole`. This is a debug build on a busy machine, with the pages in the kernel's cache.

INQUIRIES_TABLE

A node also keeps up to 64 pages of 1 MiB, which it shares with late retries, and 256 indexes.

## What failed
- **The first version took 2.7 s of processor time**, with the writing of its files. The encoder wrote each bucket a byte at a time.
- **It hashed on the thread that gives receipts.** A proof used to be a look-up, and is now half a megabyte of hashing that anyone can ask for. It runs on other threads, four at a time.

An index that its asker gave up on is kept, so a list that takes longer than 8 s to fetch is still finished by the next inquiries, unless one about another slot comes between.
