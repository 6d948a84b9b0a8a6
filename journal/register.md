# One register for segments, the ledger and the issuer

## The problem
Three things must outlive a restore of the operator's disks: how far a writer has given receipts, the ledger's entries, and who has had a token.
Version 0.1 has a mechanism for each (watermarks, ballots, the issuer's lines), each with its own way of meeting a keeper that has forgotten.
The bug pages K22 to K22h show what that cost. `lib/register` is one mechanism for all three: Paxos on a growing list, at four keepers with a quorum of three,
or six with four.

Three keepers and a majority are not enough. A vote on keepers 0 and 1 is lost when 0 is wiped and copies 2. With *d* keepers down and one bad, it takes 2*d* + 2.

## The rules
1. A keeper refuses a ballot below its promise, and syncs before it answers. Votes rise, by ballot and then by length.
2. A caller takes over with a quorum's promises, and extends a vote that is as high as all of that quorum's. An end is committed when a quorum has confirmed it.
3. Two answers count together only if each keeper's stamp was known before the other was asked.
4. At every start, a keeper copies a quorum less one of its peers. Peers that are empty, or starting at the same site, do not count, unless every seat has answered
   and they were all like that at one moment.
5. A signed horizon deletes old registers and refuses them for ever. It is copied like a promise.

Owners sign ballots, votes and horizons. A liar is the one bad keeper, so **a liar and a wiped keeper at once are beyond the promise**, as are two old disks.

## What the first design got wrong
An abstract model of the design had passed 28 million states for the keepers alone. It had no liar, no entries, no progress, and no exception for empty peers.

| The design | What goes wrong | Now |
|---|---|---|
| Empty peers count "if every seat answers" | Keepers 0, 1 and 2 vote. 0 and 1 are wiped, and 0 hears 1. Then 1 catches up and 2 is wiped. 0 hears 2 and 3, has heard everyone, and serves without the vote. Never more than two were empty | Each empty peer is asked again after the others were seen empty. Intervals that overlap in pairs share a moment |
| A stamp has one count of joins | A keeper that keeps joining, by lying or by crashing, changes every peer's stamp. No quorum forms if it is faster than a round trip | One count for each seat. Only joins among a quorum's own members matter |
| After a changed stamp, ask all again | A segment's votes overlap, so there are no rounds | Each call remembers what was known when it left, and answers are matched in pairs |
| Signatures are checked only on reading and copying | One caller with the wrong key makes all keepers look like liars, and none can catch up again | Also once for each ballot. Checking every vote would add 51 µs to each |
| One token for each role | A lying keeper could show it to the others, and overwrite a vote with an unsigned one | See below |

We found both of the first two by argument. The model check finds them too, when either is put back.

Our own mistake: a reader that fetched entries, and was shown a newer vote on the way, counted that vote towards a commit. But a keeper copies votes that are below its
promise, so holding a vote proves nothing without the promise of that moment. A test showed it before the fix.

## Entries
A keeper must not vote for a short end under a high ballot while it catches up, since that would outrank a long committed end. So it takes a vote with all its entries, or not at all.

| Option, weighed on paper | Verdict |
|---|---|
| Copy forwards, as Raft does | It needs a search for the common prefix, and a liar's pages cannot be checked until the last |
| Lagging keepers fetch from their peers | Callers would need no history, but entries that only a liar and the new leader have could never spread |
| **Copy backwards from the signed end** | Each page is checked on arrival, and copying stops where the lists meet. Leaders, joins and readers share the code |

A register that keeps only its last value is a list of one entry, and a segment's is a list of none, so neither has rules of its own.
Entries are all in memory, at keepers and callers. Whoever catches up asks all peers at once, which can triple the traffic, but needs no timeout to pass over a liar.

## Knowing who speaks
Keepers share the witnesses' plain HTTP port, and 0.1 signs each answer about a watermark. Signing takes 13 µs and checking 51, so four signed answers would add 256 µs to a commit.
TLS would need another port. So each sender and keeper derive a secret from their Ed25519 keys, and put an HMAC on both messages. We did not measure that by itself.
Nothing is encrypted.

## The model check
It runs the real `Keeper`, `TakeOver`, `Leader` and `Read`. Each distinct node gets a number, so the code runs once for each distinct input, and a world is a few numbers.

At first the only invariant was that no higher ballot misses a committed end. Breaking that takes two restarts and two callers, which did not finish in 90 s and 5 GB: real stamps and calls in flight
make far more states than an abstract model has. So it also checks that a quorum of keepers is either bad or holds what was counted. One caller and one restart can break that.

| Searched whole | Worlds |
|---|---|
| A writer, or a sealer, and two restarts on any disks | 206,657 each |
| A writer, a sealer and one restart; with a liar as well | 154,065; 244,539 |
| A writer, a successor and a sealer | 294,342 |
| A commit, and then three wipes | 67,726 |
| Six keepers: one restart; a commit, and then a site on old disks | 30,962; 47,374 |
| `make model-check`: the log with two leaders and a liar; with a restart instead | 784,993; 11.3 million |
| `make model-check`: two batches, a successor and a sealer | 12.7 million |

A writer, a reader, a sealer and a restart did not finish in six minutes. The searches return each answer at once. Seeded walks also delay answers, repeat requests, and restore disks of any age,
with up to five callers and twelve restarts. Each ends by checking progress, beside a liar who joins between any two steps. 180,000 passed.

We made 26 mistakes on purpose, one at a time. The tests catch all, and ten are kept in `planted-bugs/`. The model catches 18 of the 22 that are in the state machines. Only scripted tests catch a stamp without its process id,
and the three about named processes and horizons, which the model does not play. That trial found three holes, now closed: the model excused a keeper that skipped its join, the letters of its lists
hid "the longest end wins", and the test of compaction never had a vote arrive during one.

## What it costs
Four keeper processes and their writers ran on eight cores of a shared EPYC, at a load of 50 to 90, with one ext4 disk. It was a test build, in which `transport` is barely optimised.
The command is at the top of `lib/register/tests/servers/cost.rs`.

| Commits a second | µs of CPU for each, at one keeper | At the writer | Syncs a second | Median |
|---|---|---|---|---|
| 75 | 248, 289, 264, 269 | 370 to 439 | 58 to 75 | 1.2 to 17 ms |
| 300 | 268, 261, 258, 216 | 330 to 376 | 260 to 290 | 1.2 to 1.6 ms |
| 3,000 | 70, 80 | 165, 184 | 620, 734 | 31, 75 ms |
| 10,000 offered, 6,900 done | 29, 31 | 76, 81 | 450, 497 | 1.6, 1.7 s, overloaded |

**The design reckoned 9 µs for each check-in, and that is missed.** At 3,000 check-ins a second, three writers that commit every 40 ms cost the four keepers 27 µs for each, and every 10 ms about 100.
Version 0.1's witnesses took 38 to 46, in other runs. A bare append and `fdatasync` takes 176 to 185 µs of CPU here, which alone makes 18 µs at the slower rate.
So the lever is how often writers commit: 9 µs needs about 25 commits a second in all. The cost does not grow with the check-ins in a commit.

| Option, each alone | µs at one keeper, at 75 and 300 a second | Verdict |
|---|---|---|
| As built | 264, 269; 258, 216 | |
| Sync on the runtime's own thread, by calling `disk.append` without `blocking` | 212, 208; 148, 156 | Not taken. A hung disk would hold a thread that the witness needs |
| No disk at all, as a bound | 132, 108; 65, 76 | |
| Overwrite zeroed blocks in place of appending | The bare sync takes 160 to 179, against 176 to 185 | Not taken. We had guessed that it would halve it |

A list of 200 MB was built by 2,000 commits, at a median of 4 ms. The file is compacted beside the appends, but all four files grow alike, so all four keepers did that at once, and the longest commit took 390 and 175 ms.
With a different threshold for each seat, it took 68, 57 and 60. A keeper then restarted in 1.5 to 1.7 s, or 2.6 to 2.9 s from an empty disk, and held twice the list's size at the peak.
