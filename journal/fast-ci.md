# One pool of tests, and stages side by side

## The problem
`make test` took 38 minutes on 32 cores. On 17 cores, with the debug build already made, it took 31. Of those, 25 went on 91 test programs, which `cargo test` runs one
after another, each until its slowest test ends: `attacks` 286 s, `commands` 266, `fleet` 182, `seeds` 142 and `accidents` 122. The taint check and `outside/` took two minutes each.
Most cores were idle for most of that time.

## The limit
The 1,608 tests use 7,205 s of processor time, which is 225 s on 32 cores. Their durations add up to 11,773 s, which is 290 s at 41 at once. The longest takes 237 s.
So the tests cannot take much under five minutes, and the first of them cannot start until the build has ended.

## What was changed
| Change | What it gains alone |
|---|---|
| One pool, by nextest, longest first | No program waits for another's slowest test. On 12 cores the tests take 920 s, where they took about 1,500 on 17 |
| Four cores for each test that starts servers | A server starts threads for each core that it sees, some 20 a core for a cluster, so only 16 tests could run at once, and only four attacks. Now the number follows the cores. Not timed apart from the pool |
| One `cargo build --all-targets` | `cargo test` compiled 100 units again after `cargo build`, since test dependencies change 14 libraries' features. Now it compiles none |
| `make one`, which keeps `--workspace` | `cargo test -p cli` compiled 103 units again, and `-p ledger` 92. Now none |
| Lints, fuzzing, the SDK, the taint check and `outside/` beside the rest | About 2,500 s of processor time no longer comes before or after the tests |

## The first run
On 12 cores of a virtual machine whose other work kept the load between 30 and 100, with the debug build made and all else cold. All passed.

| Stage | Began at, s | Took, s | Processor, s |
|---|---|---|---|
| `test-tools` | 2 | 5 | 5 |
| `build` (one program only) | 1 | 8 | 44 |
| `doctests` | 9 | 11 | 8 |
| `sdk` | 1 | 135 | 202 |
| `outside` | 9 | 171 | 380 |
| `enclave` | 1 | 211 | 295 |
| `taint` | 213 | 118 | 54 |
| `fuzz` | 2 | 645 | 711 |
| `lint` | 1 | 875 | 926 |
| `tests` | 137 | 920 | 7,205 |

It took 1,057 s in all. `lint` and `fuzz` had two jobs each, and yielded to everything else.
nextest ran 1,608 tests and skipped the 13 that are marked as ignored. The programs' own `--list` gives 1,621.

## From a fresh clone
On 32 otherwise idle cores, with the crates downloaded and the system's packages installed. It took 680 s, with 1,870 tests.

| Stage | Began at, s | Took, s | Processor, s |
|---|---|---|---|
| `build` | 1 | 156 | 3,782 |
| `doctests` | 158 | 10 | 11 |
| `enclave` | 1 | 174 | 342 |
| `test-tools` | 1 | 205 | 52 |
| `taint` | 175 | 94 | 63 |
| `sdk` | 1 | 292 | 490 |
| `lint` | 1 | 380 | 1,134 |
| `fuzz` | 1 | 464 | 969 |
| `outside` | 158 | 330 | 533 |
| `tests` | 293 | 387 | 8,852 |

The tests waited 137 s for the SDK after the build had ended, so that is the next thing to shorten. The load reached 200 in their first minutes, when the longest all run at once.

That run failed in two stages. A fuzz target framed the phone's new state as the old format. And the tour in `outside/` met no late refusal, since slots now wait for probes, so it sends one on purpose.

Earlier runs, beside other work that kept the load between 100 and 250, found three tests that depended on speed or chance:
- The Kotlin crowd needs 370 s of processor time within 120 s, which four cores barely give. It has sixteen, where it used to have all.
- A cohort of the demo was three deviations above its threshold, and a click in the console's test matched a caveat too, if that had been drawn by then.
- The harness in `outside/` took a refusal that begins with `every_group` for a receipt. Only an overloaded front sends that.

At a load of 250, on 14 cores, six more tests failed and the enclave under Valgrind missed its five seconds. Their causes were not traced, and they passed when the machine had room.

## Options that were not taken
- **A shared jobserver for all the compilers** would bound the load exactly, but hands out its tokens without regard to which build the tests wait for. The side stages get an eighth of the cores each, and `nice`.
- **One target folder for everything** saves some compiling, but Cargo locks a profile's folder, so `lint`, `fuzz` and `build` would take turns. The release and SDK profiles have locks of their own.
- **Shell jobs in place of make** ignore SIGINT, and hand that on to the servers that tests interrupt.
- **Stages side by side on few cores** gain nothing, and would starve the tests that keep real time. Under eight cores they take turns.

## What went wrong, and wrong guesses
- We expected that more concurrency would expose tests that depend on speed, and that the move of the tree had broken some. Neither showed.
- The SDK's tests shared their generated files through a `OnceLock`. With a process for each test they would have written over each other, so they agree through a locked file.
- `tools/check-oblivious` ran a plain `cargo build --workspace`. Beside the tests, that would have replaced the programs under them with ones of other features.
- Three examples were called `cost`, and two `speed`. One build of all targets links them to the same path.
- The first order put the simulator's seeds first, at four places each. They ran three at a time while the longest tests, which mostly wait, had not begun.

## With the fault tests on nodes
Three runs in fresh clones, each beside other work, all failed. The last took 866 s, of which the 2,152 tests took 566, with 41 at once and a load of 100 or more. Each run showed one or two races in tests that the others had not
([five, and later two more](the-accidents-on-nodes.md#three-races-in-whole-runs-of-ci)). Those are mended, but more probably remain. CI now runs 17 at once, which gives up the aim of 12 minutes. `TESTS_AT_ONCE=41 make test` is the way to look for the rest.

## The taint check runs last
The enclave under Valgrind missed its five seconds a second time, at a load of about 100. Its two tests ran twelve enclaves at once, on the same eight cores as the `outside` stage, while three other stages compiled.
The five seconds are the product's own limit, so they stay. The stage now waits for all the others, and its tests take turns, which gives each of the six enclaves a core. The two took 75 s that way, and CI is longer by about that much.
