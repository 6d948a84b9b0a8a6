# D26: on nodes, two uploads with one token are both told `saved`

It is open, and was known from the design. [A reading of the requirements](../limits-against-the-requirements.md) called it a bug. `known_issue_d26` shows it, and its control shows that a Raft group refuses the second.

**How it shows.** One token pays for two different uploads on a day. Both are told `saved`, and the release counts one. That takes a cheat, or two devices that share a vault.

**Cause.** Nodes give receipts before anything is put in order. Tokens are compared only when the slot is counted.

**Why this core cannot mend it.** Let two triples each get one of the uploads. Each must say `saved` with no word from the other, since either goes on alone. To count both would let one account add any number. So all that a fix could use is the keepers, which both reach.

| Option | Verdict |
|---|---|
| Each node remembers its tokens | It misses a second node and a restart, which a cheat can wait for. Nor may it refuse, since that upload may already be on another node, and be the one that counts |
| Keepers decide each token | It works. But a commit would carry every token and not one end, and keepers, who may be other parties, would hold 260 million a day at the required load. That is a third core |
| No receipt until the slot is counted | Phones would wait two hours |

None was built. A deployment that needs this can use the default core.

**The two histories.** Two triples are cut off from each other, and the second gets an upload with the token T. In one history the first has just said `saved` to another upload with T, and in the other to one with another token.
The keepers hold an end for the first triple's segment, which is a hash, and the ledger has nothing of that batch. So the second triple can learn nothing that tells the two apart. It must say `saved` in the latter, since a triple goes on alone, and so it does in the former.
Only something that both reach, and that holds every token, removes the likeness. That is the second option above.
