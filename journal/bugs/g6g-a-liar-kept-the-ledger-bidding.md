# G6g: a lying witness could keep a new leader bidding

**How it showed.** In a test, one witness answered each request for a promise at once, and showed the next of a thousand old ballots. The ledger signed nothing, though three honest witnesses were up.

**Cause.** Since [G6d](g6d-two-ledgers-split-the-witnesses.md), a new leader starts at ballot 0. It gave up a ballot at the first answer that showed a higher one, and dropped the other answers unread.
A witness cannot make a ballot up, but it is sent one for every round in which the log grows. By answering first, it could cost each new leader a tenth of a second for every such round in the log's life.

**Fix.** A leader that is outbid hears a quorum before it bids again. That includes an honest witness of the last ballot that was won, so the next bid is above all that were.

A second fault showed on the way. After a cold start, a ledger's status said only that the witnesses had not been heard, and hid which of them refused and why. It now says both.

**Tests.** `f10_a_witness_that_shows_old_ballots_one_by_one_cannot_keep_a_new_leader_bidding`, in `ledger`'s `cluster`, failed without the fix and passes with it.
The tests of [G6h](g6h-votes-that-outlive-their-entries.md) wait for the words of the status, and timed out without them.

**Cost.** A leader that is outbid waits for the third answer and not the first.

## The attempt to break it

Nothing was found. Its test was run again, and the rest was only read.
Three answers include an honest witness of the last ballot that was won. Above that one, a liar has only the few ballots that were asked for and never won, and each costs one more bid.
The new wait cannot make a ballot win, since an answer that comes after a higher ballot was shown is not counted as a promise. With fewer than three answers, the wait ends when the other calls fail or time out, and the leader is still outbid.
