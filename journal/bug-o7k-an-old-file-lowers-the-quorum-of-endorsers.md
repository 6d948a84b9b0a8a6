# O7k: an old file lowers the quorum of endorsers again (open)

**How it shows.** While [an endorser is replaced](../docs/endorsing.md#replace-an-endorser), the ledger's quorum is three, so that each offer carries two endorsements for either version of the app.
If that was set only on the machines, and an old `ledger.toml` comes back, that replica demands two again whenever it leads. Its offers then name two endorsements, which one version of the app, or both, may refuse.
Those phones send nothing, though the document says that both versions are served. By reading, `tally status` does not notice, since the offer is whole by the ledger's own quorum.

No phone uploads to a build that it should refuse, and no reader who checks for himself believes one, since both hold their own quorum. Two more effects were found by reading, and were not run:

- An aggregator applies the readers' rule with the ledger's list and quorum. So it could have a release charged whose build or chip only the old endorser and one other have signed for, and a reader who lists only the new endorsers would refuse that release until one more of them signs.
- A front's own quorum goes back in the same way, and its API then serves releases by the lower one. No documented procedure raises that quorum.

**Cause.** [O7d's fix](bug-o7d-a-power-that-was-taken-out-came-back.md) remembers the endorsers' keys, and not their quorum.

**What was tried.** Three fixes were worked through on paper. None was built, for lack of time, and nothing shows that a fix is impossible.

- To make "a quorum of two" one power fails. Lowering the quorum at the procedure's end would revoke "a quorum of three", and a node could not tell a raised quorum from a lowered one.
- To name more endorsements than the quorum in every offer would serve both apps, but it lengthens every phone's check-in, and leaves the aggregators' rule as it is.
- A file could give one power for each quorum from its own up to some bound, and a node could demand the lowest that is not revoked. This looks sound. It changes every node's `[powers]`, and the procedure's fourth step would need a new `revision`.

**Test.** `known_issue_o7k_both_apps_are_served_though_an_old_file_comes_back_while_an_endorser_is_replaced`, among the planner's tests in `ledger`. Both apps accept the offer under the raised quorum, and one refuses it once the old file is back.
