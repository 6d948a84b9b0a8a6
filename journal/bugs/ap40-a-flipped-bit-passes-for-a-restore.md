# AP40. One flipped bit still loses flushed rows in silence (JO4 is only partly fixed; one fault; rare)

Found by an independent test of `34fc9f25`.

A bit is flipped in the last 24 bytes of `state`. The phone skips a day, and then says `saved` with `daysLost` 0, while it holds back from the running job. Of 5 warnings 1 counts.

**Promise:** docs/sdk.md, "It repairs any one damaged block of its state", and otherwise `daysLost` says so. The journal admits this remainder, and docs/sdk.md does not. **0a02a54c:** has it too. **Repeats:** 2 phones of 2. **Control** (a bit in the frame): 5 of 5.

**Cause.** folder.rs appends the stamp's identity with no checksum, so damage reads as a restore. **Fix to try.** Write it twice, or list JO4 as partly fixed.

**Fix.** The file ends with two copies, a block apart, and is believed if either describes a stamp that exists. We rejected believing one copy of which two fields in three are right: inode numbers are used again, and times of creation are coarse.

**Test.** `ap40_` in `sdk`, which failed without the fix.

**Cost.** 4 KiB of the state file.
