# Packages for Android and iOS, without their makers' tools

**The problem.** An app could get Tally only by building it, and had to write its own background task, and in Swift its own HTTPS. No package registry that we use has the NDK, a current Gradle, Android's runtime or Apple's SDK.

| Need | What served | What did not |
|---|---|---|
| Rust for other systems | conda-forge's 1.93.1, and 1.94.0 for Android on x86-64. So what phones share with servers must not use newer Rust | For armv7 and Apple's simulator it had only 1.85, or builds for Windows. Those libraries were missing until we saw that a target's standard library is the same on every host, and took the Windows packages' |
| Android's C library, to link | Libraries that hold only the names in `imports.txt`. The link fails on any other name | |
| An unwinder, so that a panic is an exception | LLVM's, from the sources that Zig ships | |
| Android's API, to compile | Debian 11's copy of Android 6's | Our own stand-ins would compile anything, and a wrong signature would fail only on a phone |
| Swift | Debian 13's 6.0.3, in a chroot | |

**The list of imports found a fault at once.** The unwinder is compiled with musl's headers, and asked for `__errno_location`, which Android lacks. The library would not have loaded.
The other names were judged by reading, and no Android linker has seen them.

**JobScheduler, and not WorkManager.** The guide used to show a WorkManager worker. That library could not be had to compile against, it would be forced on every app, and on these versions of Android it only calls JobScheduler.
For the same first two reasons, the vault on Block Store stays a source file. A class of that name in the AAR would also clash with the copies that apps have.

**Android 10 is the least**, since the servers speak only TLS 1.3. To serve TLS 1.2 as well would add a second handshake, with no post-quantum key exchange, to every public server. To bundle Conscrypt would add a second native library to every app, and it could not be had to test.

**URLSession** tells a server the app's name and the user's languages unless both headers are replaced. It may retry on a new connection when a kept one fails, so an upload is called unsent only if its session was new.
On Linux the first check-in aborted inside Foundation, when a session was freed. There the SDK leaks each session instead.

**What was verified is read from the phone's files.** Commit `6e780f4e` had a preview that read the ledger and counted as an upload would. A screen that made a request would show the operator when it was opened, and that preview needed the upload's counting to be moved. The stored checkpoint and offer hold all the facts, and the history has the counts.

**Sizes**, stripped: 2,304,216 bytes for Android on arm64, 2,681,256 on x86-64, 2,674,744 for x86-64 Linux, and 1,812,612 of WebAssembly. Glean's library for x86-64 Linux has 2.17 MB, so like for like ours is still the larger, by 23%.

**A day's cost.** One call of the daily work, with 28 jobs on offer and one warning, took 2.18 s of processor time and wrote 4.1 MB in each of three runs from Python, by `process_time` and `/proc/self/io`.
Release 0.1 had taken 2.4 s and 7.2 MB with 20 jobs, of which 0.64 s and 3.2 MB went on a fetch that made no request. The two were not run in turn. The timetable had already ended that fetch, and nothing here made a day cheaper: nearly all of it is the fixed times.

Later the SDK of `259f7c71` was run in turn with ours, three times each, against one deployment with those jobs. It took 2.19, 2.19 and 2.20 s, and ours 1.47 s each time. Both wrote 4.1 MB, and the runs lasted 5.7 s and 4.2 to 4.4 s.
All of that gain is from [pricing a job by its effort](room-for-200-jobs.md): just before, ours had taken 2.19 s too.

**The whole of both targets** ran for the first time on a shared machine, and nothing failed. `make dist` took 106 minutes of processor time with the libraries for phones already built, and `make phone-tests` took 69.

**A job's cells in a unit test** need no server. One within the test's process would have put a ledger, an emulated chip and the SQL compiler into a second library for each system.
Instead `tally sdk job` compiles the job, and `testCounts` puts it in an offer that has no key, and runs the upload's own agenda and counting on that.
The first version, in `6e780f4e`, repeated the agenda's checks, and would have missed the clamping that came later. It does not exercise an app's own `Https`, the meter, or the order of jobs in an offer.

**Not built.** Noticing a restore by a secret of the platform's. A fixed secret shows only a restore to another device. On the same device the vault would have to change with each state, and a crash between the two writes must not pass for a restore.
