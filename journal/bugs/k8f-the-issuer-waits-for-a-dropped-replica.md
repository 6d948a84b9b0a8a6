# K8f: after a power cut, the issuer waited for a replica that the ledger had dropped

**How it showed.** In the run `gone-for-good` of `promises/`, one replica of the ledger never returns, and later all other nodes restart together. The ledger and the group came back by themselves.
The issuer stayed `starting` until `tally machine lost` was given, so no phone got a token meanwhile. Nothing was lost or wrong.

**Cause.** A line was answered once two of the three replicas had it. Two such majorities may share only a replica that has lost its disk, so since [K8b](k8b-an-empty-copy-made-a-majority.md)
an issuer that restarted with the ledger had to read all three.

**Fix.** Every line goes to all the replicas and all the witnesses. It is answered once *all* the replicas have it, or three witnesses. An issuer starts from most of the replicas and three witnesses.
Either way it reads a good copy of each answered line, though its own disk, a minority of the ledger's and one witness's are all bad. `issuer/src/copies.rs` has the argument.
This one rule replaces the marks of K8b, the declarations of [K8c](k8c-the-issuer-waited-for-a-lost-machine.md) and the spare files of [K8d](k8d-no-tokens-while-the-ledger-was-down.md).

The witnesses alone would be simpler still. But then two of them that are down would stop all tokens, and a new phone would lose its day.

**Tests.** `issuing::after_a_power_cut_the_issuer_waits_for_no_minority_that_is_gone_and_forgets_nobody` in `commands` timed out without the fix, and passes with it.
The planted bug `issuer-signs-on-most-copies` takes the place of `issuer-trusts-restarted-copies`. The test of K8b is unchanged but for its name.
`an_issuer_whose_disk_is_empty_old_or_damaged_…` now demands that nothing is signed with one replica and two witnesses down, where it took two replicas away.
The simulator's round `issuer-power-cuts` strikes the witnesses too, since their copies would otherwise hide a missing sync.

`gone-for-good`, `v7-issuer-forgets`, `issuer-down`, `issuer-copies`, `issuer-and-one-copy`, `registers-1` and `two-witnesses-down` all held, unchanged, on a debug build.

**Cost.**
- Nothing is signed while a replica and two witnesses are down together. Before, two replicas were enough.
- A signature waits for the slowest replica, for half a second at most. That was not measured.
- Each witness keeps the whole register, which is 2.6 GB for 40 million accounts, and syncs as often as the issuer. Its bound rose from 256 MiB to 8 GiB. It learns how many tokens are asked for, and when.
- An issuer no longer waits for the last replica. If its own disk and most of the ledger's are lost together, it reads that replica only if it is up, and otherwise relies on the witnesses, who are now given every line.
- `GET /v1/registers` lists only lengths, and `PUT /v1/registers` is gone.

## The attempt to break it

**With one issuer, no way to a second token was found.** This was mostly reading: the invariant against `Copies`, `Clerk`, `Register` and `Registers`. A repeated request waits for a commit that covers every file, so a line that was
read from one keeper is spread before it is answered. An unanswered line that turns up later beside an answered one gets both refused. A keeper that has lost its disk refuses a page that would leave a gap, and is not counted.
The test of the fix, and the changed one, were run again and passed. With two issuers, a test shows a second token: that is [K8h](k8h-two-issuers-give-two-tokens.md).

**The changed tests are as strict.** With one replica and two witnesses down, more keepers are up than before, and a refusal is still demanded. The test's count of refilled lines is now exact.
`issuer-power-cuts` keeps its timing, and strikes more machines. That round was read and not run.

**Privacy.** No promise is weaker. A line is a hash under a key that is new for each run, so a witness can neither name an account nor follow one from run to run. When a phone asks for a token does not depend on what it counted (P7).
A witness does learn how many accounts ask, and when, which the ledger's replicas already did. The threat model now says so, as `docs/tokens.md` did.

`Replica::declared_lost` had no caller left, and is gone.
