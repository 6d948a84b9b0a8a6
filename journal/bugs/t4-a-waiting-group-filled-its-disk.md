# T4: a group that waited for its chips' endorsers filled its leader's disk

Found by the independent review of `998b8ca`.

**How it showed.** With real endorsers who had not signed yet, and no upload, the leader's folder grew by 7.7 GB a day.

**Cause.** The first sealing key's entry could not be committed, and every command that was proposed again piled up behind it.

**Fix.** That of [T3](t3-one-closed-port-stopped-the-group.md): a key that peers do not take is not proposed, so nothing waits behind it.

**Test.** `a_key_that_no_peer_can_be_given_holds_up_no_other_entry` in `accidents`.

**Cost.** None beyond T3's.

## The attempt to break it

With the fix taken out, the test made no end in 170 seconds. The growth of the disk was not measured again.
