# A short manual

## The problem
By `wc -w`, the README, the architecture and `docs/` had about 72,000 words. Each fix had appended a sentence, and most facts stood in two or three places. Copies had drifted apart:

- The operator's guide said that probes do not pass through the gateway for Oblivious HTTP. They do.
- It, and the API's page, said that a change takes effect while the witnesses are down. Since the ledger left Raft, nothing does.
- The guide to getting started said that a file's column of phones must be named `phone`, although `--phone-column` exists.

The aim was 50,000 words, with room for new features.

## Options
| Option | Verdict |
|---|---|
| Folders by reader, with pages renamed and split | Not done. Tests, error messages and alert rules name today's pages. An index by reader gives the same guidance, and breaks nothing |
| Cut every page by a third | Not done. The protocol (9,300 words) is what a second phone is written from, and the proof has no spare step. The protocol only gained headings |
| Put what only contributors read beside its code | Done, for about 15,500 words: the simulator, the judge's checks, the keys of workload files, the tables of attacks, accidents and planted bugs, the nodes' algorithms and formats, and the list of crates. This shortens the manual, and not the repository |
| Give each fact one page, and rewrite | Done for the rest, which lost about 14,000 words. The reference and two short pages added 3,100 |

We guessed that numbered steps would lengthen the runbook. They shortened it: once each alert begins with its symptom, the table of faults above the alerts said nothing new.
What went for good is mostly the account of how a program does something that it does by itself, and of refusals whose messages explain themselves. `f2cbea5b` has the long pages.

## The second reading
The first rewrite met the count, but some of it had become too dense to follow, such as the sections on bounds and coverage, and the known issues.
Those now give the consequence first, and the glossary defines the words that have two senses. That saved words too: the known issues went from 945 to 788.

The guides were then followed against the programs, and their limits were compared with the code's constants. That found these faults:

- The architecture drew only nodes, although Raft groups are the default.
- The example `DIV(confidence, 100)` was refused, since that column may be NULL.
- No page said that an offer names only the eight newest models, and the protocol did not mention nodes' entries in the log.

## The reference
`tools/reference` gives each command one line with its options' names, and leaves their meanings to `--help`. Settings come from the comments on the structs that the files are read into.
That reads Rust with regular expressions. A derived schema would be sturdier, but would add a library to six services. It leaves out `aggregator-host.json`, and the keys of nested tables.

## Figures and their commits
The manual cites no commit, so they are here.

| Figure | Commit |
|---|---|
| The headline, and the surge of ten times the capacity | `4abeac4c` |
| Its baseline | `df1ea0bf` |
| What a fault costs | `4593e2b6` |
| The systemd unit was started, killed and stopped in each role, in a container on each of ten machines | `e737c37` |
| With no uploads and the clock at normal speed, hourly and six-hourly releases were readable 283 s after their grace ended, in one run | `8921402` |
