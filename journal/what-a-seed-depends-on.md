# What a seed's run depends on

`make test` plays some hundreds of seeds, and about one schedule in a thousand has failed. If a seed's run depended on the checkout or the machine, a commit that passed here could fail elsewhere. So we compared fingerprints.

| What differed | Result |
|---|---|
| The checkout's path and its documents, in three builds | The three programs were identical, byte for byte |
| The processor. A debugger cleared the features that Rust and the hash crates detect, and `OPENSSL_ia32cap` those of AWS-LC | The same, for three seeds |
| A new build at another path, after a reboot | Three seeds that had failed did so again, with the same complaints |
| `TZ`, `TMPDIR`, `ALL_PROXY`, `SSL_CERT_FILE` | The same, for one seed |
| `TOKIO_WORKER_THREADS` | **Another run.** The simulator now empties its environment, where it used to set one variable |
| The `simulate` profile for one package, against `dev` for the workspace | **Another run**, from the first 20 ms. Two of three failures did not recur in `dev`. We did not find out whether the profile or the libraries' features do that |

By the code, one choice does follow the processor: a server with AVX-512 draws less randomness for four or more ML-KEM handshakes at once. Our own clients offer X25519 first, so the simulator should not get there. Another compiler was not tried.
