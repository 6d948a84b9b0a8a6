# SD8: a Python app that exited after a stopped run was aborted

**Found by** an independent test of `7b0cf15e`.

**How it showed.** A run was stopped during a download, and the app exited with `FATAL: exception not rethrown`, 8 times of 8.

**The cause.** A stop leaves its request's thread behind. Python ends any thread that wants the interpreter while it shuts down, by unwinding it, and Rust's frames abort on that.

**The fix.** At exit, the package joins those threads. So that this is quick, they do not make the package's requests themselves: each waits for a daemon thread of Python's own, which is safe to end, and is told to stop waiting.

**The cost.** One more thread for each request that can be stopped. An app with its own `Https` waits at exit for its `send` to return.

**The test.** `a_python_app_exits_cleanly_after_it_has_stopped_a_run_within_a_request`. Its script ended with SIGABRT before.

**What else was considered.** Shutting the sockets at exit cannot reach one that is still connecting, so an app on a dead network would have taken 30 s to exit.

**Two regressions (FG2, FG3),** from an independent test of the first fix. It woke the app's own daemon threads too, which nothing joins, so those aborted 9 exits of 10. And it called the app's credential function on Rust's thread, so one that never returned hung the exit. The test has both.
