# DL11: one build's enclave stopped another's uploads

Found by reading `0a02a54c`.

**How it showed.** After an upgrade the new build's enclaves were frozen, and uploads to the old build got no receipt.

**Cause.** Every round awaited every enclave, even one with no uploads in it. And after five seconds of silence from any enclave with keys, the whole node ended.

**A wrong guess.** The first fix saw only the former, and gave each enclave three seconds. The nodes still ended, so that timer was taken out again.

**Fix.** A round calls only the enclaves that it needs. One that fails leaves its uploads to another node. While another build runs, the node starts just that enclave again.

**Test.** `builds::dl11_*` in `nodes`. **Cost.** Rounds can still wait up to five seconds, once for each hang.
