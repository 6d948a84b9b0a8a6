# Races in the fault tests

Each whole run failed one or two tests of attacks or accidents, and never the same ones. Running finds such races too slowly, so every test on nodes, and the ledger's, was read against the servers' code.

## What was found
| Kind | How it was known | Change |
|---|---|---|
| The ledger was killed before any enclave's nonce was logged | The test of a front without the ledger hung in 1 run of 49. That run's log had offers and segments, and no nonce | The frames wait until every server is ready |
| About a second after each new hour, probes commit empty batches, the floor rises, and every node changes its segment, under a test's first steps | Reading | `ops/cli/tests/settling` waits for all of that |
| A failing task warned only if a pause, and not a try, crossed two seconds. Three tests wait for that line | Reading | It warns once in each run of failures |
| One server was read, and another assumed to be as far | Reading | A barrier before the operator reads the log; a node's `log_size` includes its enclaves |
| Deletion or a reported loss undid what a test had set up | Reading | Those tests choose the winning count's chunk, or store the charge's numbers |

Making every recovery wait for whole segments did not work for the accidents: a node that is cut off from the ledger never gets there, and neither does one whose segment a copy took over. Two tests timed out. So they wait for that only at their start.

## Checking it
Each test on nodes ran once while its servers, and the test itself, were paused one at a time for up to a second. All 141 attacks passed, and 87 of 88 accidents.
The other, `f8_two_wiped_disks_`, ended with no message after 17 s, and passed three more runs. Its cause is unknown. One pass cannot show that no rare race is left.

## Connections to a silent store
A node may have 64 puts unanswered at each of three stores. Each was repeated every 750 ms, and through three proposers each repeat lasted 15 s. That makes up to 3,840 connections, and a proposer holds two for each. By the code there is no loop.

Now a repeat replaces the one before it, so a put holds two calls, and a lost packet still costs 750 ms. A proposer passes at most 64 calls at once to one store, and refuses the rest.
A shared limit on repeats was not built: stuck repeats would fill it, and delay recovery by their timeout.

## A node that starts last
The test of a six-hour outage leaves under a second between phones' last retry and the close. So it fails if a phone is turned away a second after probes are answered again.
In six runs on a busy machine, all 845 check-ins were saved each time. But in four, an attempt failed after the first receipt: 2, 86, 256 and 411 ms after it.

A node that is still reading the log calls uploads unknown at once, in one run for 1.9 s. By the code, the front then lost a slower node's receipts in three ways. It gave the second opinion
only 60 ms more than a usual answer. It took a hedged answer for that of the node that it had asked last. And once every node had the batch, it sought no second opinion.
Now every answer gets one, and the front waits 1.5 s for it if that holds up nobody's receipt. A unit test failed before. That these runs' late failures had this cause was not shown.

Treating such an answer as a refusal would be simpler, but would send every batch of expired uploads to every node.

## Chance in the test of a rare action
A million draws of that test's totals, with Gaussian noise, went through the estimator. None broke the bounds on the error or on the interval's lower side. The bound on its upper side broke 717 times, so the test still fails about once in 1,400 runs.
