# K8e: one lying witness could get an account a second token, or keep the issuer from starting

**How it showed.** The issuer signed for an account while the ledger was down, and then lost its disk. One witness answered first, with made-up lines under the name of the real file.
The account got a second token, although honest witnesses held its line. When the liar listed a long file and sent it a few lines at a time, the issuer never began to sign.

**Cause.** The fix of [K8d](k8d-no-tokens-while-the-ledger-was-down.md) treated witnesses, who are other parties, like the ledger's replicas. It took a file from whoever answered first, and then only what lay
beyond that length from the others. It also read one witness to the end before the next. By the code, made-up files would have gone on to the ledger and the other witnesses too, and those for a far day would never have been dropped.

**Fix.** Each line at a witness is followed by a keyed tag over the line, its file and its place (`issuer/src/tags.rs`). The issuer takes no page with a wrong tag, and does not count that witness among its three.
The key follows from all four witnesses' tokens, of which a witness knows one. The issuer reads the witnesses side by side, and takes at most a page in one answer.
A liar can still withhold lines, as one that has lost its disk does, and any two quorums share a second witness.

**Tests.** `issuing::a_witness_that_makes_up_lines_hides_no_account_from_the_issuer` and `issuing::a_witness_that_never_finishes_does_not_keep_the_issuer_from_starting` in `commands`. Both failed before the fix, and pass with it.

**Cost.** A witness's files are twice as long, so its 256 MiB hold eight million lines and not sixteen. Whoever can read the issuer's links to all four witnesses can make tags, as he could already delete their lines.

## The attempt to break it

This was done after the fix of [K8f](k8f-the-issuer-waits-for-a-dropped-replica.md), which keeps the tags and gives the witnesses every line, up to 8 GiB. No second token was found.

- **Run: real lines in false places.** Accounts were served while the ledger and one witness were down, and the issuer lost its disk. The first witness to answer had its tagged lines reversed, swapped between files,
  cut off within a pair, or one of them repeated. Every account was refused a second token, and signed again for its first request. That test was not kept.
- **Run: a witness that keeps failing.** It could fill the issuer's log. That is [K8g](k8g-a-witness-filled-the-issuers-log.md), and is fixed.
- **Read: a witness that keeps asking for everything.** Its tags were made in the task that supplies all the keepers, and could delay them. They are now made beside the read from the disk.
- **Read: old files.** A witness can give a starting issuer real files of runs that have ended. They decide nothing, and are dropped again.
