# KD17, JN20: a host that lies can have an event counted three times

This bug is open. No crash or partition causes it, and each upload is charged in full, so P2 holds.

**Found by.** A reading of `0a02a54c`.

**How it shows.** A host leaves a counted upload out of its slot's list, and logs that list. The phone that asks is told `refused`, and carries the events. `known_issue_kd17_` in `phone` shows it. A host can get a false receipt from an old copy of its enclave too.

**What we considered.** Nothing was built.

| Option | Verdict |
|---|---|
| Carry only on a proof from the logged list, and not on a receipt | The same host makes the list and logs it, as the test shows |
| Never carry an upload that left | It ends this, and loses a day's events at every real refusal. Those follow from ordinary outages |
| Have the enclave quote the list's root, for the state whose close is witnessed | This would fix it. The enclave would have to keep every digest, and a host could then only withhold a verdict. It needs a new build, and closes that one host cannot forge (JO8) |

So no change to the phone alone can fix it.
