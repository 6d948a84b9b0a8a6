# Checking from outside

## The problem
The fleet, its phones and its judge were written by people who knew the servers. They can share a misreading with them, and
they cannot tell whether the documents are enough. So [`outside/`](../outside) was written from the documents alone, in Python.

## Decisions
Only the chosen option was built, except where a result is given.

| Question | Chosen | Instead of |
|---|---|---|
| Who moves time? | The harness, by rewriting the clock's plan. It jumps an hour in the middle of a fault | A plan fixed beforehand, under which a slow machine plays another story |
| When does an episode end? | When every node is ready and 150 new uploads in a row get receipts | The first receipt, which one live group or front can give while another stays dead |
| How are links cut? | A proxy for each pair of machines, through `moves.txt`. A cut holds bytes, and delivers them late | Network namespaces, which cost no processor time, but which many CI containers forbid |
| What is the truth? | The bits that each upload sealed, read as the protocol says that aggregators read them | The phones' warnings, which cannot judge an upload of random bits. The vectors check the phone's counting |
| Where do accounts come from? | An account service in the harness | `tally credential`: a process for each phone, and the service's path would go unchecked |

## What it found
**No wrong number.** The phone matched the vectors at its first run, tokens and Oblivious HTTP included, and real servers
saved its first uploads. [earlier-fault-runs.md](retired/earlier-fault-runs.md) has the runs. The first findings were all in the documents:

- The README said that anyone can send uploads, and that who uploaded when is outside the model, after tokens and the relay had come.
- The API's description sent auditors to `protocol.md` for `/log/`, of which it said nothing.
- Nothing said how `trust.toml` becomes a `Trust`, or in what order a release has its rows and values.
- The clock's plan and `moves.txt` were named but not described, nor was it said that nodes follow a plan that changes.
- A release was said to wait for "every offered key". It waits for those that were offered with its job.

The first campaign of 48 seeds then found a bug in the system. Seed 4 flipped a bit in the plain note of which build sealed a folder, and
the replica took it for another build's and stayed down. The same seed had passed before, its bit falling elsewhere.

## Wrong guesses
- **The judge believed that last sentence**, and failed seed 5: a group was added after a job had been retired, and the job's
  release did not wait for it. It holds nothing for that job, so the system is right. The rule now asks for a close from every key
  of every offer that names the job, used or not, and that same record passes.
- **The harness was a fault of its own.** At a load average of up to 300 on 20 cores, seeds 1, 3, 5, 6 and 9 missed the three
  minutes allowed for recovery, and broke no other rule. In the two that we read, every replica of every group waited for all of its
  fellows at once, while each answered `tally status`, which goes through no proxy. So we blame the proxies, which were Python's
  asyncio streams on one thread; their lag was not measured. Nine clusters that an earlier crash of the harness had left running added
  to the load. The proxies are now callbacks on uvloop, servers are stopped first, and a missed deadline reports the load and the
  proxies' lag. The deadline and the seeds are unchanged, and those seeds then passed, at loads of 120 to 250.

## Can it fail?
Each rule has a doctored record that breaks it. And with `no-deduplication` planted in the real aggregator, the tour broke twelve
rules: 819 of its 4,039 saved uploads had counted more than once.

## What is weak
The load is light. A Python phone makes several TLS handshakes and three blind tokens for each check-in, so a run sends some
7,000 uploads, at tens to a few hundred a second. `tally fleet` has the heavy runs.

## A flipped bit in a note

The last campaign's seed 4 failed at `862ef49`. Beside an aggregator's data, its host notes which build sealed it, so that
a wrong binary is refused before it takes the folder for a corrupt one. One flipped bit made that note name another build,
and the replica exited 1,543 times. Our own tests flip bits only in sealed files, which are authenticated. Since `7d2cc4a` the
note holds the hash twice, and a damaged one counts as none.

## Striking under strain

Then followers began to take a late leader's batches, fronts shed load by a new rule, and groups got weights. The first 48 seeds aim at none
of that: they slow no leader, their load is light, and with tokens a run ends before new weights begin. Seeds 1000 to 1024 were added, and the old schedules left alone.

| Question | Chosen | Instead of |
|---|---|---|
| How do we know that followers got batches? | The proxies count the bytes from fronts to each replica, and no blow falls until followers get more than leaders that still lead | A metric, which would be the system's word for it |
| How can Python overload a front? | Copies of saved uploads, 20,480 at a time, over a page of hand-written HTTP/2 | New uploads, of which it seals too few; or a load tool, which would not check each receipt |
| How is `overloaded` judged? | Some uploads of each wave are new, and sent only once | The phones' uploads, which are retried, and so count in the end |

**It found two gaps in the documents, and no wrong number.** Nothing said that `overloaded` means "did not count", though `tally load` relies on it.
And seed 1017 never recovered: 269 phones had each kept a token request for a day that was over, and got 404 for it at every fetch. The page said to
send every request that has no token, and to delete old ones only at a check-in, for which they had no token. The Rust phone deletes them when it fetches.
We mended the page and the Python phone, gave both phones a test, and left the seed as it was. It then passed.

**Can it fail?** We planted three bugs in one build, and played seed 1000. A gateway that passed uploads on before refusing them broke `overloaded-never-counts`
in 9 cases of 9. A ledger that changed weights at once broke `a-weight-holds-all-day`. Followers that reversed their answers broke `receipts-are-genuine` 506 times.

**Do connections move?** No client can tell. So for 12 s of seed 1006 we read a front's epoll sets from `/proc`: over 70 sockets were seen in more than one thread's.

Two mistakes of ours:
- The first rush sealed its new uploads long before. After a jump of the clock their slots had closed, so they could not have counted, however they were refused.
- Without a relay there is no gateway, and a bare upload is shed only when 16,384 wait. Seed 1015 passed, but its first rush took 48 s, and a quicker machine might never
  have shed one. Rushes now always have a gateway. The seeds that these changes touched were played again, and passed.
