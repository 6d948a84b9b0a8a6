# What strangers lacked

Twice the product was tried from its manual alone, and held against other systems: at `a628eab1`, and at `259f7c71`. The findings chose the work that followed.
This page keeps their figures, and what was left undone. Timings are single runs on a busy machine.

## As an operator, at `a628eab1`
| Task | What it took |
|---|---|
| An upgrade from `998b8ca` | Four of six roles refused to start. The SDK dropped its state, and **opted a user in again**. So [formats have numbers](consent-and-formats.md), and [upgrades are tested](testing-upgrades.md) |
| A first deployment | About 40 steps by nine parties, and 28 files with secrets |
| A new group, or a new build | One command, and 37 hours until it served |
| Rotating the roles' tokens on six machines | 18 copies of folders, and 39 restarts |
| Witnesses 0, 30 and 80 ms away, with no load | A receipt took 61, 122 and 225 ms |
| Two stock witnesses among the four | None of 13 servers served. So [keepers are apart from witnesses](keepers-and-stock-witnesses.md) |
| Seven genuine SEV-SNP reports | All were refused. Three passed once hidden ciphertext was waived |
| A log of 60,000 entries in place of 100 | The ledger took 4.6 times the CPU. An aggregator grew from 45 MB to 192, and a relay from 25 to 101 |
| More jobs | 30 fitted, or 50 at epsilon 0.1, or 67 with a smaller delta too |

A model of Android's Doze showed that hours' loads are not flat. With half the phones dozing in one time zone, they ran from 0.72 to 1.44 times the mean, and 4% of days were skipped.
So [coverage is measured](measuring-coverage.md), and no longer inferred.

## As an analyst, at `259f7c71`
Of [twenty questions](twenty-questions.md), 16 were accepted as written. Seven were accurate enough to act on, and 13 after tuning.

| What was lacking | The figure | What came of it |
|---|---|---|
| Narrow answers | A canary read 15% (6% to 18%) | [Rates per phone](rates-per-phone.md) |
| A quick first answer | Due in 24 hours if hourly, 47 if daily, 191 if weekly | [Lead-ins](lead-ins.md) |
| Room for an incident | A job of two days took 50% of the budget | [Pauses](pauses.md) |
| Distinct phones | 32.7 million "weekly actives" among 9.3 million phones | [Steps](steps.md) |
| Percentiles | A median of 51 ms read 225 (0 to 311) | [Classes](percentiles-in-classes.md) |
| Values beyond a range | 280 slow scans read −7 ± 34 | [They are kept](integers-beyond-their-range.md) |
| One meaning for a rate | One region read 973 by the day and 201 by six hours | [Named denominators](one-line-and-named-denominators.md) |
| Seeing one's own event | It took 280 scripted phones | [The sandbox](a-sandbox-for-one-phone.md) |
| A console that answers | Five of seven ordinary tasks passed | [What it implied](what-the-console-implied.md), and [its answer](the-consoles-answer.md) |

## What was asked for, and is not built
| Request | What is known |
|---|---|
| A real enclave | An initrd of 9.7 MB with the aggregator booted under QEMU in 8 s, as far as asking for its chip. [The threat model](../docs/threat-model.md#what-has-met-real-hardware) lists the rest |
| Replacing a witness's key, the log's or the vendor's | The design is a logged entry that the present quorums sign, which phones follow from the root that they shipped with. Today, if two witnesses leave with their keys, uploads end for good |
| A container image and a chart | An image of 21 MB was made, and could not be run. Secrets, settings and data share one folder |
| A fixed build within the hour | With tokens it takes up to two days, since [a token keeps one shard all day](one-lineup-a-day.md) |
| Commercial Oblivious HTTP relays | They forward only uploads, and phones must also read views |
| Questions about the past | [Simulated](budgets-on-paper.md#faster-answers) |

## As a reader, at `259f7c71`
The manual had 81,000 words and no glossary, and sent its reader to the journal 96 times. The README had 5,019 words, of which 1,864 were open bugs. Those of rustls and Janus have 929 and 989.
Of 2,504 tests, 601 began with an id. In the ledger, 27 of 41 modules imported each other in one cycle, through a type with 38 fields.
The issuer had 1,104 lines of a quorum protocol of its own, beside the register. [Following the manual](following-the-manual.md) has what a later reader met.
