# LM1: one upload, sent again and again, filled every disk

An independent test of `7b0cf15e` found it.

**How it showed.** One phone sent its upload 10,000 times a second. Each copy was stored on three disks, which were full in 30 s. No receipt came for the next 25 hours.

**Cause.** Copies were found only when their hour was counted. Probes had the same fault with no token at all: each round that held one committed a batch of 4 KiB.

**Fix.** The enclave gives each upload a *tag*: eight bytes of a keyed hash of its token's nullifier, or of its id. A node remembers each tag's first digest.

| The upload | What happens |
|---|---|
| Has a new tag | It is stored. If that fails, the tag is forgotten |
| Is the tag's first again | It shares that one's fate, and is not stored. In a slot that is lost or finished it gets a verdict as before |
| Is another with that tag | It is stored, 16 times at most. After that it is told to retry |

A section is sealed as a whole, so if it holds copies the node has the enclave seal it again without them. One commit now answers the probes of 200 ms.
In the same scene, 449,751 copies were told `saved`, the disks stayed at 8 MB, and the hour's release was exact.

| Option | Verdict |
|---|---|
| A table of digests, with no change to the enclave | One token could still fill the disks with different uploads |
| Open a round again without its copies | One copy in each round would double the work of opening |
| The enclave asks the host which to keep, before it seals | A second exchange for every round, where nearly none has a copy |
| Tell a token's second upload to retry at once | It would be `refused` after the close, and a browser that was restored from a backup would then send again what had been counted. That must be mended first. [D26](d26-two-uploads-with-one-token.md) needs this rule |
| Remember the whole day | 400 million tags would take about 10 GB. Two generations of 900,000 take 52 MB, and a token gets a new allowance only after so many other tokens' uploads |

**Cost.** One SHA-256 block in the enclave and three look-ups at the node for each upload, and up to 52 MB. A round that holds a copy costs one more request to the enclave.

**What is left.**
- A flood that has over 900,000 tokens outruns the table. Without tokens, anyone can seal new uploads.
- Each key has its own tags, and each process its own table. So a restart, or a shard's second key of a day, renews a token's allowance.
- An earlier build gives no tags, so its keys' uploads are all stored until `tally upgrade` has replaced it.
- Disks that ordinary load has filled still stay full for up to a day, since a slot waits for probes that need a commit. Closing it sooner would refuse the phones that the outage kept away.

**Tests.** In `attacks`: `floods::copies_of_an_upload_…` (4 uploads were stored 603 times before), `floods::one_token_has_only_a_few_…` (101) and `floods::a_strangers_probes_…` (100 commits in 1.1 s).
`intake::stored::tests` in `node`, and `uploads_share_a_tag_…` and `opened_sections_pass_between_…` in `aggregator`.
