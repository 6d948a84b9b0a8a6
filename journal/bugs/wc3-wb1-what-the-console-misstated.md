# WC3 to WC11, WB1, WB2, WB5, WB10, WB11: what the console misstated

An independent test of `7b0cf15e` found these, in a browser.

| | How it showed | The cause | The fix |
|---|---|---|---|
| WC3 | An alert of 80.7% opened a chart of 0.4% | The link left the number, the length of release and the second model to the page | It names them |
| WC4 | Health said that phones can check in, while the relay was down | A front knows nothing of the relays and the issuer | It makes no such claim, and says what checks them |
| WC5 | A rollout that was rolled back later read "promoted" | The state went by the model alone | A promotion belongs to the model's last rollout, and only that one can make it |
| WC6 | A stage that never ran was listed as if it had | Every logged stage was listed alike | It is marked as called off, by the offers that named it |
| WC7 | A model on half of all phones was "not in the current offer" | A stage attaches it, and the page looked only at the offer's models | The record gives its share |
| WC8 | A name that was used again hid the earlier verdict | A name shows its latest rollout | The dialog says so first. The earlier one's releases stay under Results |
| WC9 | A difference in points read as a percentage | It was printed as a rate | It has its sign and its unit |
| WC10, WB1 | The demo held 26,000% of its budget, and a team there could create nothing | The budget counted jobs that only simulated phones answer, which a plan leaves out | Both leave them out |
| WC11 | Health blamed the aggregators for two witnesses | Any group that did not serve was taken to be down | If its replicas are up, the banner gives what they wait for. Old signatures are not shown in green |
| WB2 | The page of a job that was amended on its first day crashed | Such a job has no release of its own | It shows its lead-in's, or says that it has none |
| WB5 | Typing MX chose the region XK | The list was made anew after each letter, and forgot the first | A list that has the keyboard stays in the page |
| WB10 | Amended and retired jobs showed their first end | The list printed the entry's dates | It gives the amendment's, or says that they were planned |
| WB11 | A phone allows ε 4, and the largest ε that fits was 4.382 | The two are at different deltas | The page and the command say so |

None of these adds a request, but for one to find that lead-in.

**The tests** are `console_statements.rs`, with `statements.test.js` and `witnesses.test.js` in `tools/browser`. WC5 and WC6 are in `stale.test.js`, and WC9 is in `rollouts.test.js`.
