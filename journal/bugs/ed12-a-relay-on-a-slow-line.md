# ED12, ED6, ED4, ED10, ED7, RS9, DL16: what a relay failed to fetch, keep or pass on

Found by two independent tests of `0a02a54c`, and by reading it (DL16).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| ED6 | With three fronts and 32 Mbit/s, a model of 60 MiB never arrived | An unfinished answer counted as silence, so three downloads shared the line, and all were dropped after 30 s | A fetch, and a link's pings, go by the bytes that arrive. Another front is asked after 5 s of silence, or after a minute |
| ED12 | The same with a job's list: the relay showed the earlier offer all day, and the job's release counted 0, unmarked | Nothing limited how long an offer could wait | After three minutes the relay refuses views, is not ready, and names the list. Lists do not wait behind models, and models hold an offer up for 30 s at most |
| ED4 | A full relay refused the newest model | Nothing was evicted | Older models make room, and the status names a missing file of the newest |
| ED10 | SIGTERM cut a download off | A request stopped counting when its handler returned | A long answer counts until it is written, within the same limit of time |
| ED7 | Half of the encapsulated uploads went to a front that had no checkpoint | Only a 203 took a front's turn away | Any answer but 200 does |
| RS9 | The same for a front that lacked the gateway's key | Its refusal was final | The next front is tried |
| DL16 | A relay that refused every view was ready | Readiness did not ask what views ask | Both ask `Shown::is_current` |

To ask another front only after silence would let one slow front hold a download for hours, beside two fast ones.

**Tests.** `slow_lines::a_relay_gets_a_model_…` and `sick_fronts::` in `commands`, and `a_full_relay_has_room_…` in `relay`.

**Cost.** A download of over a minute is made twice, in part. A relay that is three minutes behind turns phones away, where it used to take their uploads for the older jobs.

**The rest of ED12.** In those three minutes phones did not answer a job that had begun, and no mark said so. Now a relay refuses views at once if the log's offer has a running job that its own lacks.
An offer that a phone has read is still shown for its minute. The first attempt missed that, and a view of the job's first hour had the old offer. So in that minute, the relay's copy of the log waits before an hour in which such a job may run.
The test is `a_relay_that_lacks_a_running_jobs_list_shows_no_offer_without_that_job`. It costs phones that relay until the list has come.
