# The fleet's size as a setting

**Problem.** Admission reckoned every cost for 40 million uploads a day, by a constant in the measured build. The issuer's copies stopped at 8 GiB, which was 268 million lines, and nothing warned of that.
The target is 400 million phones.

Most of that constant's effect turned out to be a unit. The limits on work and memory do not depend on the fleet, and that on disks is 859 bytes for each daily upload, stated as 32 GiB.
Only the room in a release really depends on it: with opaque keys, the gate must be 31 for 40 million, and ten times that for 400 million.

| Option, weighed on paper | Verdict |
|---|---|
| Put the size in what phones trust | It could never change, and a fleet grows |
| Give the logged size to the enclave | The enclave gives up a release as too large only if its job fails the limit on disks. A host that could change the size could then discard an admitted job's release, and two builds could disagree |
| Keep 32 GiB at any size | At 400 million, one day of one job on domains takes 26 GB of it. Raising the setting would take running jobs off offer |
| **Keep the unit, and hold only new jobs to the fleet's size** | Chosen. The enclave is unchanged but for the constant's name |

The first version checked renewals too, since they pass the same admission. Raising the setting would then have ended a job a few weeks later. They are exempt: a release that outgrows its room already has its threshold raised.

A fleet below 40 million gains no room, since the protocol promises that much of every offered job. The choice of noise still guesses 40 million, so that one query compiles to one job wherever it is checked.

At first forecasts did too. With the size at 400 million, a plan then printed no refusal, and `null` in JSON, for a job that it went on to refuse. With `--phones` it printed one and exited 0.
Plans and trials now ask the front for the size, and one refusal decides the exit status and the JSON's `refusal`.

Each keeper has its own limit for the issuer, since the disk is another party's. It tells the issuer that limit, so the operator is warned at 75%, and learns whose it is.

`tally job plan` also cut every share off at 100%, so a job that would take 595% of a limit seemed to fit exactly. The refusal beside it was right.

## What to provision
[The operator's table](../docs/operations.md#size) is arithmetic on these figures. No run had its machines.

The peak is that of `workloads/peak.toml`: 3,000 a second for 40 million phones, whose average is 463. The SDK spreads its check-ins evenly, so most of that margin is for the backlog after an outage.

| Role | µs for a check-in, on Raft at `4abeac4c` | Busy cores at 3,000 a second | At 30,000 |
|---|---|---|---|
| Relays | 234 | 0.70 | 7.0 |
| Aggregators | 133 | 0.40 | 4.0 |
| Issuer | 66 | 0.20 | 2.0 |
| Witnesses | 35 | 0.11 | 1.1 |
| Front | 10 | 0.03 | 0.3 |
| Ledger | 9 | 0.03 | 0.3 |

Those costs were measured at 5,600 a second, so 30,000 is five times beyond them. At 75 a second, [the idle cost](idle-costs.md) is the larger part.

| Row | Worked out from |
|---|---|
| Ids | [14.5 bytes each](one-table-of-ids.md), taken as 15, for the two days that a Raft group keeps them. A node keeps one day's |
| Large jobs | Admission's limit of 32 GiB for each 40 million, and half as much again. A smaller fleet has the same limit, though it cannot fill it |
| Late verdicts | A digest of 16 bytes for each upload of seven days. A node also holds the batches that are not yet counted |
| The register | 14 bytes on disk for each account in each of two open runs. Its memory is [as measured](the-issuer-on-the-register.md) |
| Traffic | [6,380 bytes](the-bars-as-last-measured.md#the-bars) for a returning phone |
| 2 GB for every role | The largest need that was seen is a front's first start after ten years, at 1.1 GB. A relay may hold 1 GiB of blobs, and 256 MiB of requests |
