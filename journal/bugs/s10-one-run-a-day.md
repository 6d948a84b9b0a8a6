# S10: a phone that runs once a day skips the day on which it fetches a token

## The problem
A fetch and a check-in never shared a run. So a phone with one run a day had no check-in on one day in 16, and on every other day while its fetches fail.
Its events go with the next day's upload. Counts of phones for each day are lower by that share of such phones, and their events are a day late.

## Why we first left it
The issuer sees an account and a time, and the front sees an upload and a time. The operator runs both. A run lasts seconds, so two requests in it are matched by their times.
At 463 uploads a second that leaves some thousands of candidates, but the operator need not be passive. He can shut everyone else out for a minute, and then he knows whose upload he holds.
With a broken enclave he then has that account's counts, and through the token those of up to 15 other days. Blind tokens and the relay exist to prevent just that.

None of these was built.

| Option | Verdict |
|---|---|
| Fetch only a later run's token in the check-in's run | The token is hidden already. It is the time that names the upload, whichever token it carries |
| Upload, and then fetch | The front chooses the moment of the fetch, by holding back the receipt. It is A62 the other way round |
| Make the two at times that are fixed before the run | The operator can no longer move them, but they are still seconds apart |
| Wait within the run | The timetable keeps the two at least 15 minutes apart. iOS gives a task 30 seconds, and Android 10 minutes |
| Fetch through the relay | That hides an address, and the credential still names the account |
| Call the issuer in every run, as cover | Every upload would then be matched, and not one in 16 |
| Seal on that day, and send on the next | Its slot has closed by then |
| Ask a failing issuer less often | A phone has two days' margin for its next token, and without that it has no check-in at all |

## What we had got wrong
- **The operator cannot shut out "everyone else".** Behind a relay he cannot tell their requests from the target's. He needs a handle: one request that waits for the answer to the other. With none, he has only what a passive watcher has.
- **Skipping the day hid less than we thought.** Such a phone wakes at much the same time each day, so its fetch dated its uploads anyway. To a broken enclave, the token's missing day then marked it as one of those that fetched on that day, which is a thirteenth of them.
- **The fetch need not win.** It has 13 days in which to find a spare run, and the check-in has one.

## The fix
| Part | What it gains alone |
|---|---|
| The day's last run checks in first, and an earlier late run takes the fetch | A phone with two runs a day checks in on 319 days of 319, and never shares a run |
| After two days with a single run, and with three days of its token left, a phone fetches beside its check-in | With one run a day: 319 days of 319 at each of 24 hours, where one in 16 was skipped. The same if the issuer answers only on the last of the three days |

The fetch leaves from its own thread, at a moment drawn beforehand. Its token is taken in only once the check-in has ended, and a retry of the upload is moved by 15 minutes or more, since the issuer chose when the run ended.

## What it costs
This narrows the match, and does not end it. The account's upload is among those of the run's spare seconds. By arithmetic, 20 s hold 9,000 uploads of 40 million phones, and 46 of 200,000. Android's 300 s hold 15 times as many.
An honest enclave links no two days. A broken one does, and an issuer that refuses an account gets three such windows for one token, which will usually single it out. We bounded that at three by sharing no run earlier.

We first wrote that an honest enclave left the operator nothing more. That was wrong, since a retry links two days by itself. The issuer refuses the account, so its next run is shared too. The front withholds receipts,
so that run sends the same bytes again. Few uploads are in both windows. `s10_an_upload_never_goes_out_in_two_shared_runs` showed it.

| Option | Verdict |
|---|---|
| **Share no run that begins with a pending upload** | Chosen. That run still checks in. Whether the account comes back tells the operator one bit: whether its upload was among those whose receipts he withheld. A phone that has an upload pending on all three days runs out of tokens, and misses check-ins until it has fetched one |
| Share the run, and give up the pending upload | Worse: the account's upload is then the one that is not sent again |
| Share at most one run for each token | It leaks no such bit, but any one failure of the issuer then costs a day's check-in |

Two designs would end the match, and neither is the phone's alone. We built neither.

| Option | Why not now |
|---|---|
| The relay holds an encrypted request for hours, and keeps the answer for the next day | Relays would need disks, and a credential would have to outlive the wait |
| One anonymous credential that yields each run's token, so that only the first fetch names the account | A new proof inside the enclave, and a ban would never take effect |

## Later
In [the timetable's redesign](../a-timetable-that-guesses-nothing.md) we tried again to skip that check-in. It made jobs on check-ins wrong, so runs are still shared.

A later upload cannot make up for it: a job on `check_ins` takes one row from an upload, and its noise is drawn for that. So a phone with one run a day must share a run, or be missing from a day's count. `known_issue_s10_` shows the shared run.

## A second attempt to skip the check-in
The first gave the fetch a run when 7 to 10 days were left, so all skips fell on four days. In commit `2b082bb4`, `TRY=skip` gives it the run of the token's own due day, which is drawn from 13. 52 phones ran once a day for 33 days, and one ran weekly.

| | Shared runs | Uploads on a day, of 52 | Warnings missing | Uploads in 16 weekly runs |
|---|---|---|---|---|
| As it is | 104 | 52 on every day | 0 | 16 |
| `skip` | 0 | 44 to 51 on 26 days, and 52 on six | 0 | 9 |

Events and phone-days are counted rightly from the next upload. But jobs on `check_ins` are a thirteenth short of such phones on 13 days of 16, with no mark, and weekly phones lose almost half of their uploads, and with them days by `event_date`.
If every run has an upload, and some run names the account, then one run has both. So the phone alone must choose between the shared run and the missing row. We kept the shared run, which breaks no stated promise. A relay that held the upload for half an hour could give both, and is still unbuilt.
