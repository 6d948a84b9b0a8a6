# PH8, AP3: two accounts on one device sent one request, and spent one token

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** A second account's request was byte for byte the first's. After a folder was moved, six uploads were told `saved` on nodes, and three counted.

**Cause.** Requests followed from one secret for the device. A moved folder copied that into a second vault.

**Fix.** Each request has a new secret: see [the vault's redesign](../a-secret-for-each-token.md). A folder notes its default vault, and keeps it when it moves.

**Test.** `ph8_` and `ap2_` in `phone`, and `ap3_` in `sdk`.

**Cost, and what is left.** An issuer that answers 409 still learns the other account's request. Tokens that two accounts share already stay shared until their runs end.
