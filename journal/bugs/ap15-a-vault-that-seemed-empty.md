# AP15: a vault that seemed empty once cost a reinstalled app its token

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** The phone stayed `unissued` for three days after its vault was back.

**Cause.** It went on sending the request that it had made without the vault.

**Fix.** Each 409 has it try the secrets that the vault holds then: see [the vault's redesign](../a-secret-for-each-token.md).

**Test.** `ap15_` in `phone`.

**Cost, and what is left.** Nothing.
