# JO4: one flipped bit lost every flushed row

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** With one bit flipped in the state's padding, three phones of three counted none of 8 warnings, and reported nothing.

**Cause.** The state had one copy, under one checksum.

**Fix.** The file ends with a block of parity. A damaged frame is repaired by trying each block against the checksum. A block of the change log holds two copies if they fit. A state that is lost all the same counts in `daysLost`. A second copy of the frame would have added 512 KiB to each write.

**Test.** `jo4_` in `phone`.

**Cost, and what is left.** 4 KiB. A state that is deleted or cut short is still lost. So is a damaged batch of over 2 KiB in the change log, in silence. Damage to the 24 bytes that name the stamp is taken for a restore.
