# RC70: one spent token spoiled an hour's verdicts

An independent test of `ae1dd5fa` found it on Raft. Nodes had it too, which came to light in the fix.

**How it showed.** One client reused a token. Every phone that later [inquired](../verdicts-without-a-key.md) about that hour was told `closed`, and reported a lost day, although its upload had counted.

**Cause.** A list says `saved` only if it is as long as the close's count. A replica's host could not tell which uploads of a command had counted, so it listed them all.
A node lists all that it has told `saved`, but was compared with the close too, which leaves out second uses and the shard's other keys.

| Option | Verdict |
|---|---|
| Keep the doubtful commands' digests apart, as was first proposed | Phones would need a new format. All who shared a batch with the cheat would still hear `closed`, and he can be in every batch |
| The host that writes the receipts proposes a correction | A crash before that leaves the list spoiled, as does a batch of which only some commands are committed |
| **The enclave says which uploads it counted** | Built |

**Fix.** A command carries each upload's rank in its batch, and counting it returns the ranks of the first uses. Every replica lists just those digests. The host learns nothing new, since it could send batches of one.
On nodes, an inquiry now gets what a late retry gets: `saved` for all that is listed. For a token's second use that is [D26](d26-two-uploads-with-one-token.md).

**Cost.** One or two bytes of Raft's log for each upload. A Raft group has the fix only once `tally upgrade` has given it this build, since an earlier enclave cannot say.

**Tests.** `tokens::rc70_*` in `aggregator-host`, and `inquiries::rc70_*` in `nodes`.
