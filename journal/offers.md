# Who writes the offers

## The problem
A phone can upload only under a witnessed offer for the current slot, and an offer names keys that only the
aggregator groups can make. So something must ask every group for a key, and log an offer, before each day
begins and after each new job, model or build. If it stops, collection stops within two days. It needs no trust,
because phones and aggregators check every offer, but it must be highly available, and there must be one of it:
two writers with different ideas would replace each other's offers for ever, in a log that never shrinks.

## Options
These were weighed on paper. Only the last was built.

| Who | Verdict |
|---|---|
| An operator's command, on a timer | A single machine, and a new job waits for the next run. |
| A service of its own | Needs its own election, and one more role to deploy and watch. |
| The fronts | They are stateless and many, so they would race, above all while their lists of groups differ. |
| One group's leader | Puts policy in the measured binary, where changing it is an upgrade; and that group could never be dropped. |
| No offers: phones work out what is current | Every phone would have to read the whole log to know what was left out. |
| **The ledger's leader** | Already unique and replicated, holds the catalog, and hears of an entry first. Without it nothing can be logged anyway. |

The price is that the ledger knows the groups' addresses, and must learn those of later groups: see `changing.md`.

## How it plans
`plan` is a pure function of the log, the witnessed slot and each group's latest answer. It says what the
offer should hold, and returns an entry only if the current offer differs for some slot. Nothing is remembered
elsewhere, so a new leader that has heard from no group logs nothing, and a silent group keeps its key.

- **It logs one step at a time**: keys, then today's offer, then tomorrow's. Each step changes what the next
  may do, and planning from the log again is simpler than predicting the log.
- **A plan carries its slot**, and the state machine refuses it if witnessed time has left that slot. Checking in
  the planner alone is not enough: at 7,200 times real speed a slot lasts half a second, less than an election.
- **Keys are asked for by the whole day**, and the readers asked for are the *holders* of keys offered in the
  releases that the day touches. That set only grows, so asking ends. Using those keys' readers instead would
  pass an old build on from each release to the next, for ever.
- **A key must have those readers before it is offered.** Asking for them is not enough. Two builds that start
  together each give a key that only they can read, and offering both would leave the release with no
  coordinator. So the second waits for its next key. A key that is already on offer may stay until its
  successor comes, unless a job is added; that is the one case in which a silent group is dropped.
- **A key is given up when its last slot is closed as lost or unused.** One lost hour does not cost a
  group the rest of its day.

## Limits
- Witnessed time is read when the offer is committed. A checkpoint that is already with the witnesses can come
  back with a later time and without the offer, so a phone may see the old offer once more.
- Groups answer one by one, so a first start logs up to one offer for each group and day.
