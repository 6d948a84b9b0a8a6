# Wrong clocks

## The problem
A witness never signed a time before its own last one, and witnessed time was the median of three. Each rule looks safe alone.
Together they turned brief errors into lasting ones: a witness whose clock was a month ahead for one round stayed a month ahead, on
its disk too, and a second such error on any later day moved the median. Every job then ended and every phone refused. We had written
the first half down as a limit ("a clock that once ran ahead stays ahead. The median hides one such witness") without asking what
happens to the second. In `commands/clocks.rs`, before the change, witnessed time was 2,592,000 s ahead after two such errors.

The harm is one-sided. Slots close and keys are erased as time passes, so a late time cannot be undone, while an early one only delays.

## What we do
1. **A witness forgets a time that is far from its clock.** It still repeats its last time over a step back of up to five minutes, so
   that an ordinary correction stalls nothing. Nothing relied on more: the ledger, the catalog and phones each refuse to go back, and
   attack A10 is stopped by the aggregators' closed slots, with witnesses that now really do sign the morning again.
2. **The ledger chooses its three cosignatures** (`ledger/src/leadership/timekeeping.rs`). It prefers three that agree, waits up to a second for
   the fourth if they do not, and publishes no time more than 20 minutes ahead of its own clock. If its clock is slow, it goes by
   dead reckoning instead ([G2](bugs/g2-fast-witnesses-carried-time-ahead.md)).
3. **Witnesses and the ledger doubt a jump of their wall clock** (`host/src/steady.rs`), by comparing it with the monotonic clock. This
   is the only defence when every clock jumps together, as on one machine or with one time source.
4. Each reports its clock, `tally status` compares them, and an alert pages.

## Options
These were weighed on paper.

| Option | Verdict |
|---|---|
| Only remove the witness's memory | Enough for errors one after another, but two at once still end the deployment, and nothing pages |
| Limit how far witnessed time may move in a round | A deployment that was off for a month, and every test that skips hours, would have to crawl forward |
| A witness compares its clock with the time on its disk when it starts | It cannot tell a wrong clock from a month of being off. The other clocks can, and the ledger sees them all |
| A witness refuses to sign while in doubt | A jump of all clocks would stop the ledger, though the monotonic clock knows the time |
| In doubt, always sign the old time | A process that started a month ahead would cling to that after its correction. The earlier of the two is safe both ways |
| Believe a jump after a fixed time | If it is short, nobody can answer the page. If it is long, a witness that started with a slow clock is useless for that long. So it is as long as the old setting had lasted, from two minutes to an hour |
| `tally status` blames the minority | Four wrong witnesses outnumber three ledger replicas. It holds clocks against witnessed time instead |

A simulation's clock plan jumps on purpose, so a jump between its legs counts as time that passed, on the monotonic clock too. A wrong
wall clock is a field of its own, `error_s`. Tolerances grow by five real seconds' worth of the plan's speed.

## Limits
- If the ledger's leader and two witnesses are ahead together, and stay so beyond their doubt, the time is believed. Nothing can take it back.
  If they start so, a leap of over a day needs the operator's word ([K7](bugs/k7-a-start-with-wrong-clocks.md)).
- An error of under 20 minutes on three witnesses is published. After their correction the ledger waits that long.
- A witness signs its wrong time for whoever asks. Someone who collects such cosignatures of one checkpoint from two witnesses can put
  together a note that phones accept, and a phone that stores it refuses true ones until that time comes. The ledger leaves such
  cosignatures out whenever three others agree, and witnesses should be reachable only by the ledger and each other.
- The tests move clock plans. No test sets a machine's real clock, so the reading of the kernel's two clocks is tested only at rest.
