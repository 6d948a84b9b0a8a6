# LG6, RC54, RC12, RC50: proposers that called out of turn, or kept the lead

Independent tests of `0a02a54c` and `63cddcec` found them.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| LG6 | Stock witnesses got requests 0.09 s apart while a proposer was cut off from its peers | It took the lead for vacant, and called them before it had outbid the holder | A holder with a silent peer changes the head each second, and a lone proposer waits while that goes on. Any other outbids the holder first, and gives it time to notice |
| RC54 | A leader that was cut off from the keepers went on calling them | It could not learn that it was outbid | It calls only while the keepers have confirmed it in the last 3 s |
| RC12 | A leader on a slow line kept the lead | Slow commits were no failure | After a slow commit it compares its round trip with its peers', and gives way to one that is four times as quick |
| RC50 | After an outage of the witnesses, a failing leader was not replaced for minutes | All had stood aside, and only a fit proposer takes over | If all were unfit together, the next checkpoint ends that |

Only to outbid first would have had two rivals depose each other during their waits. To give way after any slow commit would pass the lead round for ever where the keepers are far from all.

**Tests.** `stock_witnesses::lg6_*` in `commands` and `slow_lines::rc12_*` in the ledger's `cluster`, which both failed before, and `rc50_` in `ledger`. RC54's is `stock_witnesses::rc54_*`, which came later.

**Cost.** With stock witnesses a takeover lasts 1.5 s longer, or 5.5 s for a lone proposer, and keepers sync once a second while a proposer is down. A proposer that is cut off from its peers there serves nobody while another leads.
