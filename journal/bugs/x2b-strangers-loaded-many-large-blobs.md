# X2b: strangers who asked for large blobs together grew a front by over a gigabyte

**How it showed.** With five public blobs of 54 MiB, 60 requests that were sent together took a front's peak memory from 105 to 1,320 MB, and 120 took it to 1,431 MB. The ledger's leader grew by 0.8 to 1.0 GB. Nothing was lost.

**Cause.** Eight blobs could be loaded at once, and each was then copied. No connection is charged for either.

**Fix.** Two are loaded at once, and a large one is not copied. [The threat model](../../docs/threat-model.md) now gives the whole bound.

**Test.** The same requests, against a development build with the fix, took the front's peak from 100 to 596 MB, and the ledger leader's from 217 to 333 MB. That was run by hand: `make test` has no test of it.

**Cost.** While two large blobs are being loaded, a request for another that is not in memory waits, and after two seconds is told to try again.

## The attempt to break it

The same requests were run again, after the change below, and took the front's peak from 98 to 546 MB. Strangers could take both turns, which is fixed as [X2c](x2c-strangers-kept-phones-from-a-model.md).
