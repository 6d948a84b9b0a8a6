# G6d: two ledgers with one key could split the witnesses for good

**How it showed.** Two witnesses kept one unsigned entry, and two kept another in its place. The ledger signed nothing until an operator emptied one witness's copy. The log did not fork.

**Cause.** A witness kept whatever reached it first. Among four of whom one may forget, a tie does not show which side was signed, so [no choice was safe](g6c-two-backups-split-the-witnesses.md#what-is-left-g6d).

**Fix.** Each new tree goes through both phases of Paxos, with the witnesses as acceptors. `ledger/src/ballots.rs` has the invariant and its argument. Three witnesses first promise a ballot, and show their last votes.
The ledger proposes its tree only if that extends the highest of those, and otherwise takes that vote's entries first. As before, it signs once three keep the entries.
The log's key signs every ballot, so a witness can hide a vote but cannot make one up. This replaces the choice by majority, and the rule that entries give way to a settled history.

Three details keep P4 as strong as it was:
- A ballot names its tree. With one ballot for each leader, two ledgers that were cloned from one memory could propose different entries under it.
- Entries come in pages, and only the last page is a vote. Otherwise a short page of a high ballot would outrank a longer tree that was signed.
- A witness stores its last vote with its promise, in the file `ballot`, before it cuts off any entries. Otherwise a crash at that moment would make an honest witness forget.

**Tests.** In `ledger`, `f10_the_ledger_goes_on_by_itself_when_the_witnesses_are_split_two_and_two` was the known issue's test, which was expected to fail. It now also checks which entries are served.
`p4_nothing_is_signed_while_the_witnesses_are_split_…` demanded the stall, and `p4_a_split_ends_with_the_entry_that_was_signed_…` takes its place: there the losing entry has the majority among those who answer, and the ledger's own disk.
`p4_two_ledgers_with_one_key_race_…` runs two ledgers at once. The planted bug is `votes-not-heeded`.

No entry now reaches a witness unless three have promised. So the tests that leave one with too few witnesses let the others promise before they go down, and assert what they did.
The runs `ledger-ends` of `promises/` are unchanged, and for the same reason their backups now end with entries that no witness keeps.

`accidents`, the attacks on the ledger and on clones, the simulator's deployments 1 to 40 and `ledger-ends-1` passed with the fix. Ten random histories were run with a driver that was not kept. Each had seven restarts of the ledger from any earlier backup or from nothing, with witnesses down or deaf to entries or checkpoints, one witness that
was emptied or put back at random, and appends of up to two pages. Every checkpoint that the ledger sent was recorded, and all were of the final log. Every acknowledged entry stayed, and each ledger went on once all witnesses were up.

**Cost.** A round that adds entries takes one more request to each witness, and two more syncs there. That was not measured. A new leader needs three witnesses that can write to their disks, even if the log has not grown.
`GET /proposal` has become `POST /promise`, and proposals and the file `entries` have new formats. Two ledgers that run at once take turns, and slow each other down.

**A limit.** A vote could outlive its entries, and two such votes stopped the ledger. That was [G6h](g6h-votes-that-outlive-their-entries.md), which has since been fixed.

## The attempt to break it

**No fork was found.** The argument was read against `is_safe`, `Ballots::ask`, `Deposit::fill`, `LogCopy::add` and `LogCopy::open`, and holds.

**Run.** `ledger/src/ballots/model.rs` plays 300 random histories of the real `is_safe` and three real `LogCopy`s. Any number of ledgers bid at once, each from any earlier log. Requests are lost, late or repeated,
and the power fails at any byte of a write of entries. The fourth witness hides its votes and agrees to everything. All that was signed was one history. The same histories fork if a ballot takes one promise fewer.
The model leaves out the network code and Raft, and takes the replacement of the file `ballot` to be atomic.

It found two stalls:
- [G6g](g6g-a-liar-kept-the-ledger-bidding.md), which is fixed: a lying witness could keep a new leader bidding, and the status hid why a restored ledger was stalled.
- [G6h](g6h-votes-that-outlive-their-entries.md), which was fixed later.

**Only read.** A witness cannot name a huge ballot, since the log's key signs each. Of two ledgers that race, the one whose entries are refused waits five seconds, which lets the other finish.
One witness with a slow disk delays no ballot. While appends come faster than it syncs, it may refuse each page for a newer promise, and it catches up at the next pause.

**The changed tests are as strict.** The test that demanded the stall guarded against signing the wrong side of a split. Its successor sets the signed side against both the majority and the ledger's own disk, and checks what is served.
The setups that let witnesses promise first reach the same state as before, and keep every assertion about what is signed. The witness's unit tests still refuse gaps, replays and unproven entries, and its network test still
demands that cosigned entries never give way. The old test's other half, that an operator can end a stall, is back as a test of G6h's remedy.
