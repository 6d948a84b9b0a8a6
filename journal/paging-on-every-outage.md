# Paging on every outage

## The problem
The alerts had been tested only with `promtool`, on series that we wrote ourselves. That shows that a rule means what we meant, and
not that a real fault produces those series. Losing the only relay stopped every upload, and gave one ticket. Reading the
rules against a list of faults showed why this was general: nearly all watched for *errors*, and an outage at the entrance produces none,
since no request arrives. Others were too slow by construction: lost witnesses would page after 11 to 16 minutes, and an overdue release was only a ticket.

`tally status` had the same blind spot. It asked each node whether it was serving, so it passed with no offer for phones, with overdue
releases, and with a front that could reach no group.

## What we chose
**Alert on state that exists without traffic, and keep one alert on the symptom.** A front already asks every replica four times a second
whether it has a quorum, so it knows whether it could save an upload even when none comes. It now says so. `TallyUploadsStopped` remains for what no node can see.

| Option | Verdict |
|---|---|
| Only "receipts have stopped" | It needs traffic, so it says nothing of a new or small deployment, and it names no cause. Kept as the last resort |
| A prober that checks in as a phone | It is the truest test, but its uploads would be counted in releases, and it needs an account and a token each day. Not built |
| Each node reports what it lacks, and one function orders the reports | Chosen. `status/causes.rs` does no I/O, and runs from causes to symptoms |

Three faults needed more than a metric.

- **Witnesses.** An idle log is cosigned every five minutes, so the ledger itself learnt of their loss too late. Cosigning more often would
  give every front and relay a new checkpoint each time. The leader now probes them every ten seconds, and starts a round early if
  too few answer. The round then fails, with each silent witness's error.
- **Full disks.** A role exits when a write fails, which is right, but then all that anyone could see was a closed port. Reading its log works only
  on the same machine, and a gauge of free space disappears with the process. So `tally run` tries a write before it starts a role, and while that fails it answers
  on the role's port with the reason. That also removed the wait of up to 30 s after the disk was freed, since the process no longer dies in a loop.
- **A front that is cut off.** Bundles already failed over, but encapsulated uploads still went to every front in turn. The front now says so when the
  relay polls it. My first version used a header, and the new test failed: the relay drops every header of a front's, so that none can tag a phone.
  It is now the status 203, and that rule stands.

## The run
One run of `make outages`, with the rules' true durations and scrapes every 15 s. Five default clusters ran side by side on a machine with 32 cores and a load
near 60, each with about ten new phones a second. Times are from the fault, and `tally status` was polled every 2 s. After each fault was mended, a phone checked in and `tally status` passed.

| Fault | Alert | Paged after, s | `tally status` named it after, s |
|---|---|---|---|
| `PhonesShutOut` | TallyUploadsStopped | 125 | 121 |
| `RelayDown` | TallyNoRelay | 78 | 0 |
| `RelayCutOff` | TallyNoRelay | 74 | 4 |
| `ExpiredCertificate` | TallyCertificateExpired | 14 | 2 |
| `FrontFrozen` | TallyNoFront | 90 | 4 |
| `FrontCutOffFromGroup` | TallyFrontCutOff | 134 | 4 |
| `FrontCutOffFromLedger` | TallyFrontCutOff | 136 | 6 |
| `IssuerDown` | TallyNoIssuer | 132 | 0 |
| `AccountServiceDown` | TallyTokensRefused | 196 | 2 |
| `GroupMajorityDown` | TallyNoLeader | 74 | 2 |
| `GroupDisksFull` | TallyDiskFull | 26 | 0 |
| `AnotherBuild` | TallyMixedBuilds | 74 | 2 |
| `GroupCutOffFromLedger` | TallyReleaseOverdue | 134 | 2 |
| `LedgerMajorityDown` | TallyNoLeader | 70 | 2 |
| `WitnessesDown` | TallyTimeStopped | 74 | 0 |
| `WitnessesCutOff` | TallyTimeStopped | 90 | 16 |
| `WitnessDisksFull` | TallyTimeStopped | 68 | 0 |
| `WrongClocks` | TallyClockWrong | 14 | 0 |
| `NoKey` | TallyNoOffer | 76 | 2 |
| `ExpiredEndorsements` | TallyNoOffer | 90 | 2 |

What this does not show:
- Faults that need time to pass (no key, expired endorsements, an overdue release) were caused by moving every clock, so their times count from that moment.
- Witnesses' full disks count from the next entry. Until the log grows, a witness writes nothing and nothing is held up.
- The clusters had one front, one relay and one group, so a release that is stuck between two groups was not caused. It has the same alert as the one that was.
- `tally status` was not run under packet loss. A test only shows that it asks again when an answer is lost.

## Wrong guesses
- My first fault for expired endorsements only skipped 400 days, and `tally status` rightly went on passing: the ledger renews the trial endorsers' word for them.
  The fault now takes their keys from the ledger first.
- The alerts on refusals had a window of five minutes and a `for` of five more. A window of two and a `for` of two is quick enough, but by arithmetic
  one election of two seconds is over 1% of that window for all of it, and could page. They now have a window of one minute and a `for` of three.
