# The demo: a clock that waits, and a cheat that is real

The demo has since become a sandbox, with other numbers and times: see [the-demo-as-a-sandbox.md](the-demo-as-a-sandbox.md).

**The problem.** The demo has to pass a day in under 90 s on two cores, and be right on a machine of any speed. At a
fixed compression a slow machine falls behind the clock, and its phones get `closed` receipts.

**Chosen.** The phones drive the clock. It jumps to an hour, waits until the witnesses have cosigned that time, and stands
still until every phone of that hour has its receipt. A fast machine has a short day and a slow one a long day; neither
loses an upload. We did not try a fixed speed, for the reason above.

The first run took 21.9 s and 29 s of CPU, pinned to two cores of a busy 32-core machine (release build, 20,000 phones,
each with a full TLS handshake).

With tokens and the relay (a1058b2) it takes 68 s and 116 s of CPU on two nearly idle cores of a Xeon, and 16 s with `--tokens off`;
one run each. Every phone is new, and fetches three days' tokens. On two cores that other work shared, it took 84, 130 and 139 s.

**The tampered build.** Three ways were considered, and only the last was built.
- A quote made up in the demo's process is cheap, but nothing is launched, so it shows nothing about chips.
- An offer that is not in the ledger is refused at its inclusion proof, before the phone looks at the build.
- The cheat appends a byte to the real binary, launches it on an honest machine's chip, asks it for a key, and logs that key
  and an offer of it in the real ledger. The witnesses cosign, as they must: they vouch only for consistency. Every
  signature that the phone sees is genuine, and the one check that stops it is the one for the `build` entry.

The cheat needs a front of his own, since the honest one replays the ledger and passes over that offer. The attempt stays
in the demo's ledger for good, where an auditor finds it.

**What the second reading shows, and does not.** A finished release lives in the ledger's blob store, so the same numbers
after the aggregators' leader dies show only that a release is drawn once. That the group survives is shown by the 200
check-ins made while the old leader is down.
