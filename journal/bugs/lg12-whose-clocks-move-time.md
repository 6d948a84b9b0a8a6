# LG12, LG9, KD27, JO5: whose clocks may move witnessed time

An independent test of `0a02a54c` found LG12 and LG9. KD27 and JO5 were known from [the design](../wrong-clocks.md).

| Id | How it showed | Cause |
|---|---|---|
| LG12 | Two witnesses that were 19 minutes fast moved time while a third restarted | A divided quorum was allowed the same 20 minutes as a unanimous one |
| KD27 | Two witnesses and the leader moved it by any amount, against four right clocks | The leader's peers could say that it was slow, and never that it was fast |
| LG9 | A slow leader stopped it after an outage, if one peer was down | It took both peers to correct the leader, and a dead one's last time counted for ever |

**The design.** The rule now asks how many clocks bear a time out. Only the proposers that are heard count.

| Quorum | It may be ahead by | Of |
|---|---|---|
| Three witnesses agree | 20 minutes | The leader's clock, its reckoning, or what half of the proposers have reached |
| They do not | 5 minutes | What more than half of the proposers have reached |

So with all machines up, it takes four wrong clocks of the seven to move time by over 20 minutes.

| Other option | Verdict |
|---|---|
| Five minutes for a divided quorum, and nothing else | [Tried before](lg3-sick-peers-that-went-unheeded.md). It leaves KD27 and LG9 |
| A plain majority of all seven clocks | Three slow proposers would stop time whenever one witness restarted |
| Any one peer vouches for a unanimous quorum | One fast follower would overrule two right proposers |
| A stalled leader gives way | The lead would go in search of a proposer that shares the witnesses' error |

**Tests.** `clocks::` in the ledger's `cluster`. `witnessed_time_never_goes_back_though_clocks_differ` needed LG12 itself to set its scene. It now moves the proposers' clock too, and asserts the same.

**Cost.** Time waits while two witnesses are over five minutes fast and a third is down. With one proposer down, three fast witnesses and either of the other two move it, where only the leader could.

**What is left (JO5).** If most clocks are ahead together by under a day, every message is as it would be after a real outage, from which the deployment must return unaided. Time cannot then be taken back, since slots have closed and keys are erased. `known_issue_jo5_` shows it.
