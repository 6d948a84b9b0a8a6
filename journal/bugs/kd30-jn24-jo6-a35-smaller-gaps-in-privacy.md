# KD30, JN24, JO6, A35: smaller gaps in privacy

**Found by** an independent reading of the documents and journal of `0a02a54c`.

**KD30** listed four defaults. One was a bug: credentials went to an account service in plain HTTP. [That is fixed](kd1-links-were-plain-http.md). The other three break no promise, and the threat model states each.
A token links a run's uploads only for someone who has broken an enclave. The recovery secret must outlast an opt-out, or a phone that opts in again could not get back its account's one token. A phone with no vault has nowhere to keep its meter through a reinstall.

**A35** is an attack of the threat model, and ends as that says (`unseen::a35_`): the phone sends, only to a build that a quorum has endorsed, and the audit names the build. [Two of its forms](../offers-with-no-effect.md) can be seen only by replaying
the whole log, which a phone cannot do. So it is a limit of the design, and nothing was changed.

**JO6 is open**, and is now shown on real servers (`known_issue_jo6_`). With two witnesses 20 hours fast, three public answers make a note whose median time is theirs. These were weighed, and none was built:

| Option | Why not |
|---|---|
| Repeat the last cosignature to strangers | The test uses only those. The ledger asks for the wrong ones too, and then leaves them out |
| Show cosignatures only to the log | Monitors and fellow witnesses read them, and a stock witness would still show its own |
| Have phones take the earliest time of the three | Anyone could then date a note by one slow witness, and phones in the field would not change |

Phones dial only their relay or front, over TLS, so it takes one of those to show them such a note.

**JN24** [is fixed](jn24-released-counts-were-kept.md).
