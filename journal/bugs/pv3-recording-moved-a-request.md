# PV3, PV5: recording a link, or loading a model, moved a check-in's next request

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** A link with a very long host made gaps of 96 to 143 ms, against under 1. Loading 144 MiB made the upload 0.9 to 2 s late.

**Cause.** Rows were checked under the queue's lock, which every request took to ask about consent. Models were hashed under the phone's.

**Fix.** Consent is an atomic, and both kinds of work are done under no lock. A host of over 4 KiB has no domain. `optIn` and `nameDomains` write nothing if they change nothing, since apps repeat them at each launch.

**Test.** `pv3_` and `pv5_` in `sdk`. Each holds the app's work up for good, and demands that a check-in ends.

**Cost, and what is left.** A real change of consent still holds up a check-in, for a fixed time.
