# Tokens for simulated phones

## The problem
The fleet ran without the relay and tokens unless told otherwise, so most runs judged a deployment that nobody would use.
With tokens on, every phone was new and fetched its token at its turn. A real phone fetches once in sixteen days.

## Options

| Option | Verdict |
|---|---|
| Fetch from the real issuer during the set-up | It moves the cost, about 1.6 ms a phone with the issuer's part, and does not remove it. Not built |
| A modulus of many small primes, as the benchmark uses | It signs in microseconds, but the issuer does not have that key. Attackers and new phones could then get no token for the days of the run. Not built |
| **Sign directly with the issuer's own key, during the set-up** | Chosen. It took 0.29 ms a token, on all cores at once, and costs nothing during the run |

One phone in sixteen still fetches at its turn, which gives the issuer its real load. The tests that are about the issuer
make every phone fetch.

## Measurements
A release build of the change that became `dfcd919` played the phones and jobs of `eight-thousand.toml` at 1,000 a second
for 10 s, alternately. The machine was badly overloaded, with 57 to 99 runnable threads on 32 cores. Every check-in was
saved, and every promise kept.

| µs for each check-in | Every phone fetches | One in sixteen does |
|---|---|---|
| The simulator | 1,981, 2,084, 2,152 | 959, 1,191, 995 |
| The issuer | 539, 549, 557 | 63, 67, 66 |

At 8,000 a second the simulator should thus need 8 to 10 cores. That is arithmetic: these runs do not show the rate itself.
Its profile is flat. The kernel takes 28%, the C library 15%, most of it to allocate, and no function of ours takes 1%.
