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

| | The first inquiry | Later ones: median; slowest | Memory grew by |
|---|---|---|---|
| The whole list, one run | 1.44 s | 1.4; 1.7 ms | 549 MiB |
| Two pages, two runs | 1.11 and 1.16 s | 3.8; 15 ms | 15 and 16 MiB |
| The aim | 2 s | 20 ms | 100 MB |

The whole list makes its proofs by the new code here. The old code only looked them up.

A node also keeps up to 64 pages of 1 MiB, which it shares with late retries, and 256 indexes.

## What failed
- **The first version took 3.4 and 6.9 s** at a load of about 100, and later inquiries up to 79 ms. The encoder wrote each bucket a byte at a time. Without that, the whole example takes 1.6 s of user time, against 2.7.
- **It hashed on the thread that gives receipts.** A proof used to be a look-up, and is now half a megabyte of hashing that anyone can ask for. It runs on other threads, four at a time.

An index that its asker gave up on is kept, so a list that takes longer than 8 s to fetch is still finished by the next inquiries, unless one about another slot comes between.
