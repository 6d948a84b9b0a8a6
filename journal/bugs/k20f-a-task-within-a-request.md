# K20f, AP7: a task within a request hung, and Python swallowed Ctrl-C

**Found by.** An independent test of `0a02a54c`, with the Python SDK against a running deployment.

**How it showed.** A task that was begun in `Https.send` was still waiting after 65 s. A `KeyboardInterrupt` or `SystemExit` during a request never reached the app.

**Cause.** The task waited for a lock that its own thread held. A callback from Rust can return only an `Exception`.

**Fix.** Such a task says `busy`. Python's connection keeps the interruption, fails the task's requests, and the task raises it when it returns.

**Test.** `k20f_` in `sdk`, and `test_ap7_` in `phones.py`.

**Cost, and what is left.** The day's first check-in may spend its spare seconds before it raises. An app's own `Https` or `Vault` must do the same for itself.
