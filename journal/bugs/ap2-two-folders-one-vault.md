# AP2, DL15: two folders with one vault, or a home that cannot be written, stopped all uploads

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** Seven check-ins of eight said `day-used`. With `HOME=/dev/null`, every fetch said `storage`.

**Cause.** The vault had one holder, so each folder took the other for a reinstall. The default vault was named by the path as it was spelt, and never tried.

**Fix.** The vault has a holder for each folder: see [the vault's redesign](../a-secret-for-each-token.md). Paths are canonical. A home that can hold no vault gives none. Every upload claims its day there, with or without tokens, which also ends K4c's moved folder.

**Test.** `ap2_` and `k4c_a_folder_` in `phone`, and `dl15_` in `sdk`.

**Cost, and what is left.** With no vault, a reinstall waits for its next token. A deployment without tokens needs the vault for each upload.
