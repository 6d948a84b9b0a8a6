# A quicker demo

## The problem
`make demo` took 158 and 167 s on two cores, against an aim of 90. It has since gained a rollout and an alert.

## Where the time went
It is CPU time, and two thirds of it is the simulated phones'. Their profile is flat: of all the release build's CPU, TLS handshakes took 14%, reading views and sealing uploads 14%, and fetching tokens 14%.

The quick build took nearly twice the CPU of the release build. We had blamed its level of optimisation, but [level 2 had gained nothing](quick-builds.md).
With no link-time optimisation and 16 codegen units, even `zeroize` of one byte was a call, which took 5% of all the time.

## Each change alone
Two cores of a Xeon with AVX-512, 12,000 phones, and one run unless it says otherwise. Other work also ran on those cores at times, so the CPU time is the steadier figure.

| Build | Days | Time, s | CPU, s | The machine's load |
|---|---|---|---|---|
| Release | 4 | 81.0 | 124 | 73 to 122 |
| Quick, as it was | 4 | 132.7 | 231 | 116 to 125 |
| Quick, with one codegen unit for libraries, and level 2 and one unit for the crates that a check-in runs | 4 | 85.5 | 143 | 60 to 85 |
| The same, installed from git, with a day less; two runs | 3 | 78.8; 75.7 | 113; 116 | 163 to 219; 103 to 149 |

The level and the units were changed together, so we cannot say what each gained. The story shows all that it did, and its charts begin with three days.

**The cost is in the build.** It took 21 minutes of processor time on this busy machine. The earlier profile took 13.5 on another day, and was not timed here. `lab` is now the slowest crate, and compiles on one core.
So on two cores the very first `make demo` is slower than it was, and each later one is quicker.

## What was not done
| Option | Why not |
|---|---|
| The release build | It takes 34 minutes of processor time |
| Fewer phones | More of a visitor's own cohorts would be withheld |
| Connections that phones share, or no tokens | The demo would no longer run the default deployment |
| Inlining the closure in `rsa_signing::lanes::select` | It is 5% of the CPU, but only without link-time optimisation, and that code must take constant time |
| Fewer jumps of the clock | The cores idled for a ninth of one run, probably at the jumps. The hourly charts need them |
