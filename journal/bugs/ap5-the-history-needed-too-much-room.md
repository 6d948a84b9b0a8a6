# AP5, AP11: the history lost events on a nearly full disk, and had no checksum

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** With 1.2 MB free, a sealed upload never left and was given up. Of 815 flipped bits, 425 changed what the history said.

**Cause.** All 30 uploads were one file. When that could not be written, the upload stayed marked as having perhaps left.

**Fix.** Each upload has a file with a checksum. If it cannot be written, the upload is marked as unsent, and its events are carried.

**Test.** `ap5_` and `ap11_` in `sdk`.

**Cost, and what is left.** The old file has no checksum until it is next changed.
