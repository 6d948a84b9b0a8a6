# Bounding the pause in applying uploads

**The problem.** A replica applies one command at a time, and uploads wait meanwhile. The bar for that pause is 10 ms, under any offer that is admitted. We had
measured only the counting of 1,024 uploads, at 10.5 ms. Reading every path that holds the state showed that this was the least of it:

| Step | What could make it long |
|---|---|
| A round of uploads | It can hold 5,119 uploads, which is ten blocks. Each further slot or offer in it can complete a block with a single upload |
| Closing slots | It counted the last, partial block of every slot and offer. After an outage that is 24 slots at once |
| Taking a snapshot | It copied every waiting record, and it names every window of every job. An hourly job with a release of four weeks has 672 |
| Following the ledger | It compared every window with every outstanding release, for each key that is alive |

## Options

| Option | Verdict |
|---|---|
| Lower the cap on an offer's work | It would have to fall about tenfold, which the example jobs alone would fill, and closing would still be unbounded |
| Count on another thread | The replicated state would depend on that thread's progress, and every snapshot and release would have to wait for it |
| Leave a closed slot's last records uncounted until its release | No pause at all, but single phones' records would be kept for up to four weeks |
| **Give each command a budget of work** | Chosen. The cost of an offer is public and already reckoned for admission |

Only the last was built. A command's budget is one block of the heaviest offer. The replica that opens a round cuts it into as many commands as it needs, and
proposes them together. An ordinary round is still one command, so the usual check-in pays nothing for this. Closing counts what fits, and the leader proposes
`CountLeftovers` until nothing is left.

Several commands bring one new risk. A front remembers a single watermark for a batch, and a cold start between two commands would leave receipts that no
watermark vouches for. The round is then refused, and its retry is harmless.

Waiting records are now kept in the pieces in which they came, so a snapshot shares them. Admission gained a limit on the memory of waiting totals. Without it, four
admitted jobs could have held 2 GB of tables, all of which every snapshot writes again.

`workloads/heavy-offer.toml` spreads rounds and closes over several commands while aggregators and the ledger fail. In one run, the judge found all 32,149 acknowledged
uploads counted exactly once.

## Measurements

`tools/bars pause` reads the thread's processor time for every step, with the decoding of its command. It fills the table with 40 million ids. Then, for ten shapes of
job, it makes an offer of as many copies as are admitted and lives through the worst day: 23 slots open, each with a block all but full, the largest rounds, a snapshot
being written, and all the slots closing at once. Last come four weeks of 100 hourly jobs, with 28 keys alive.

| Build | Machine | The longest step in each run, in ms |
|---|---|---|
| Commands with a budget, and nothing else | Busy | 11.1, without the four weeks |
| With the limit on memory | Busy | 8.9 |
| The same (`5ddac8b`) | Otherwise idle, but its host was not | **12.3**, 7.8 and **13.1** |
| With the changes below (`130f5a5`) | Busy | 5.5, 5.7 and 5.7 |

**A wrong guess.** We took the first 11 ms for the host's interference, since the next run passed. The runs on a second machine showed that the same three steps were always
near the limit, so there was too little margin:

- Tables of 100,000 cohorts outgrow the caches and are copied after each snapshot, and long records are copied on their way to a block. The cost of a job now includes both.
- Under a light offer a command could hold 2,000 ids, while the table of ids was growing into fresh memory. An id is now charged half as much again, and the budget is smaller.
- Listing the releases that are due looked up 67,000 that were charged long ago. A quicker test for each job gained nothing that we could see. Each key now remembers
  the jobs that are done, and that step fell from between 6 and 10 ms to between 2 and 4.

The last build was not run on the second machine. A virtual machine can count time that its host withholds as the thread's own, so a single step can always read higher.

**What it leaves out.** A snapshot also lists the log's entries and the chunks of stored cells, so it grows with the log's age, by arithmetic about a millisecond for
100,000 entries. A group that reads a long log for the first time follows it in commands that are not bounded in this way, but it takes no uploads until it has.
