# Checking the promises without Raft

`make promises` and `make outside` had not been played whole since Raft was deleted. Someone who wrote none of the product began both on 10 January 2027, with release programs of `734a743d`.
**Neither was finished.** There were seven cores for 70 minutes, on a machine at a load of 70 to 200. So one seed of nearly every scenario went first.

No record showed a wrong number, a lost or doubled upload, a second token or a fork. The product needed no fix.

## What was played

| Programs | Held | Failed at first |
|---|---|---|
| `734a743d` | 104 of the 201 runs of `make promises`. With the failures and the next row, that is every scenario but `sick-links`, `attacks` and `peak-changes` | 13, below |
| `734a743d`, new or changed scripts | `rollouts-2`, `standbys-3`, `teams-1`, `reinstalls-1`; `sick-disks-43` and `sick-clocks-43`, at 300 check-ins a second | Three drafts, below |
| `734a743d` | `outside` 1003, a rush: 26,737 uploads and 20 faults. It took nine minutes on about two cores | |
| `663d4a73`, debug | `one-proposer` | `sick-clocks-42` did not start, since signing its tokens took too long. `outside` 421 was stopped after five minutes |
| `3908870e`, debug | `tangle-44`; `sick-clocks-42`, at 150 a second | |

`reinstalls-1` is that scenario's first run with a job of means per phone.

Three runs held and prove little, since their simulated phones ran seconds late: `peak` saved 71% of its check-ins, `far-1` 43%, and `hung-disk` 10%.
`peak` shared its cores with a compiler that took about 45% of them. **So nothing here shows 3,000 check-ins a second under faults.**

Not played: most second and later seeds, `loaded` at its full rate, 72 of `outside`'s 73 seeds, and `make faults`.

## Scripts that were out of date

Each was replaced, and the replacement held. No deadline or seed changed.

| Run | What it assumed | What it demands now |
|---|---|---|
| `clocks` | Receipts go on when three witnesses restart together with wrong clocks. On nodes they [wait for the ledger](bugs/rc8-receipts-await-witnesses-after-keepers-restart.md), as the manual says | Receipts go on after each of three restarts in turn. All three then restart together, time must not run ahead, and receipts must resume once the clocks are right |
| `two-witnesses-down` | New phones get tokens while two keepers are down | The same, of phones that fetched their tokens first |
| `keepers-apart-1` | New phones get tokens while every witness is down. Separate keepers hold only segments, and the witnesses keep the issuer's register | The same, of 40 phones that hold tokens. The manual did not say this, and now does |
| `powers-1`, `revisions-1` | A front ignores the grants of release 0.1 in its file. It now refuses to start | It never takes such a token, `tally status` names the file, and the mended front heeds the configuration |
| `kotlin-phones` | The daily work never fetches a token beside a check-in. It does if its own fetch failed and its tokens are low, which depends on the date | The same assertions, after the daily work has finished its fetch. `make test` runs that crowd too, and could have failed by chance. A first fix allowed the fetch, and failed the next assertion |

**The judge was wrong once.** In `site-restore-early`, three saved uploads were not counted. Each reused a token whose first upload lay in a whole hour, and every release of that hour also covered a lost one.
So no release listed the first upload. The hour's close logged 87 uploads for 87 distinct tokens, so each had counted. `saved-counts-once` now allows exactly that case, and the same record holds.

## Runs that were starved

Seven or eight ran at once, and the cores were idle for 0% to 3% of the time. An hour lasts 12 s in these runs, and a slot closes only after about 60 probes, one at a time. So slow probes delay every release.
Three were played once more, unchanged, with a larger share of the same cores, to test that explanation.

| Run | Starved | With a larger share |
|---|---|---|
| `rolling-restarts` | Three releases took over 18 s. Phones made 13 of their 60 check-ins a second | 12.5 to 12.7 s |
| `rot` | Two releases took over 60 s. Counting an empty slot took about a second | 12.7 to 15.6 s |
| `long` | Counting fell over a month behind, at three seconds a day. Receipts then stopped for up to 18 s | Its longest stall was 1.3 s |
| `power` | Both judges passed it. Its power cuts took up to 6.6 s in place of 1 to 1.5, so its last spoiled records could not be tried | Not played |
| `storm-1`, `tempest-1` | With about twenty servers, every link through the one proxy timed out, while direct calls were answered. The proxy had an eighth of a core. Both were stopped | Not played |

Why receipts stopped in `long` was not traced, since its logs were not kept. A month's backlog may cost intake more than it should.

## New and tighter scenarios

- **`rollouts`** takes three candidates through nine days, with a fault beside each request and each day's check-ins. 24 devices run the SDK, and 1,000 more phones supply a verdict that one front alone must act on.
  Its first draft put all those phones in one arm, and the fronts rightly stopped that rollout as `unbalanced`.
- **`standbys`** keeps each fault for 12 s after the first token, while new accounts go on asking. Its last sweep takes every account: 3,894 in seed 3, where it took 400.
- **`pauses-end`** takes the paused days from the log. No offer that is logged after the pause may name the paused job, nor may any upload from two minutes later.
  Its first draft crashed on an unlogged offer in seeds 3 and 4. In seed 4 it also expected witnessed time to move within two minutes, where an idle ledger renews it every five.
- **`peak` and `loaded`** take a seed, which draws other phones and another order of faults.
