# Why some limits cannot be removed

[The threat model](../docs/threat-model.md#limits-that-no-design-removes) lists these limits and their costs. This page keeps the reason for each.

In each row, two histories look the same to whoever must decide, and need different answers. Most keep a `known_issue_` test that shows the limit.

| Limit | The two histories | The most that it costs |
|---|---|---|
| A restore of the aggregators together with most keepers | Everything was restored, or the power failed at the moment of the backup. So never restore them together | The uploads since the backup: usually ten minutes' worth, and hours if the ledger was down or is restored too. The release is marked [`unverified`](../docs/witnesses.md#unverified-hours) |
| A node stays silent after a power cut of the keepers too | Its disk has the only copy of an acknowledged batch, or it has nothing | Releases wait for it, or for `tally machine lost`. Receipts go on |
| Three keepers restart together, and two of a triple's nodes have restarted in that hour | The disks are whole, or all are old copies. No running process remembers | The open hours are marked `unverified`, though they may be whole |
| Most of a triple's disks are lost | A token was spent in a released hour, or never. Only those disks knew | A cheat's token counts once more on that day |
| The ledger is restored together with separate keepers | A signature that no witness got was restored away, or never made | A second checkpoint of one size. No phone accepts the first |
| One token pays for two different uploads on a day | Each node sees a first use, since nodes cannot know of each other's uploads in time | Both may be told `saved`, and one counts. `tally_second_uploads_total` counts the others |
| The phones that skip a job are all in one row, or far busier than the rest | Such a phone tells the job neither its cohort nor its events. An old app, or one with domains off, tells only its region | That row's count is short by their share. A region's rate is right, and in whole days its row has its own share, but for about 1,500 phones and those that skip every job |
| A job that does not group by `event_date` is read after an outage | An upload holds two days' events, or one busy day's. The job did not ask which | That release's counts and rates for each check-in, by the size that `after_outage` states. Rates by the phone-day are right |
| A job reads a domain beside another count | A phone with domains off saw that domain, or another. If it answered, every quotient of the two counts would be wrong | Both counts lack those phones. Their share is stated, by region too, and upper ends allow for them |
| A job that an earlier release logged does arithmetic on `uploads` beside actions | One phone acted late, or two phones were warned. A logged question cannot change | One more in `uploads` for each late action. It is marked `inflated_uploads`, and new jobs refuse it |
| A phone is away for over a week | It is offline, or gone. A day of a job by `event_date` must become final some time | Its events of days that are final. `coverage` measures those, and upper ends allow for them |
| A job that an earlier release logged, or an earlier SDK, meets a value that the job does not list or an integer beyond its range | Two queries that differ there were logged as one job, which cannot change. Nor can an SDK in the field | Those rows. The result is marked `unlisted`, or names the column's range as a limit |
| A job compares two columns, and both are beyond their ranges, or one is over 15 beyond | One value is the greater, or the other is. A question tests a column only against constants, and beyond the last of those all values look alike. Phones in the field would skip any other form | That comparison, in those rows alone. Each result names the limit. Widen the columns |
| The cohort `(other)` is withheld | It is empty, or small. The threshold exists to hide which | Less than the threshold, in each cohort and release |
| A few phones are far over the wide cap | Ten phones had 25 warnings each, or 1,000. Privacy must hide so few | The excess of about 600 phones at epsilon 1, with no mark |
| A phone is at its job's own bound or budget | It is just at it, or far beyond | Only jobs with their own bounds, or less noise than the worst case. Their counts are marked |
| A phone gets no verdict for seven days, or the slot's stores are lost | The upload was lost, or only its receipt | That upload's events. The next check-in says `earlier-lost` |
| Eight uploads in a row left the phone, and did not count | The refusals were true, or a host lied so as to count the events again | Those events, of which the app is told in `daysLost` |
| The account service does not report a new handset | It replaced the old one, or it is a second | It waits up to 31 days for a token. So does a third handset within 33 days |
| A phone holds over 1,000 different rows | Two sets of rows leave one file, whose size must not follow from them (P7) | The rows beyond, of which the app is told |
| A phone does not upload for over eight days, or restarts before its app is launched | It was off, or its quiet hours went unreported | Rates read about 1% high, in simulation |
| A phone's whole disk is rolled back | It has its old meter again, or it was switched off | Against P2, that phone can give a running job more than its epsilon. Delete Tally's folder after a rollback |
| A folder gets a new owner, on a file system with no times of creation | That, or it was restored from a backup | One phone sends empty uploads for 28 days |
| A phone's clock is set while it is off | The clock was set, or time passed | That phone's `hours_ago` |
| An app's own vault is synced to a second device | It was copied, or the app was installed again | If both upload before the sync shows it, one upload a day, for at most 33 days. The three vaults that ship are empty on another device |

## Why the timing of tokens cannot be hidden entirely

**A token cannot be linked to its account, but a time or an address can.** The issuer sees both, and the account. So phones fetch days
ahead and at a time of their own, and a check-in never calls the issuer. Without a relay, the front sees the same address as the issuer did.
A phone that is run once a day or less [shares one run for each token](../docs/sdk.md#the-daily-work) between the two, and up to three if the issuer refuses it. Within such a run neither server can move the other's request, but the account's upload is then among those
of 20 seconds: 9,000 for 40 million phones, and 46 for 200,000. With a broken enclave, which links a token's days, two such runs can single it out.
No run is shared while an upload of an earlier shared run awaits its receipt, so the same bytes never fall in two such windows. That leaves one bit for each refused fetch, even with an honest enclave: if the front withholds the receipts of some
of a window's uploads, the account's absence from its next run shows that its upload was among them. So the operator can halve the candidates, or test a guess at one.
A phone's first upload follows its first fetch by minutes, if the app retries as advised. An issuer that serves only one account
knows whose uploads arrive. The operator could also name the next run's key in one offer alone, and see which accounts then ask for it. Relays show no offer that drops a key
(`tagging::an_issuer_key_`), and the audit fails. Without a relay of another party's, only the audit stands in his way.

## Reasons for other limits

- [Weights](weights.md): why the operator cannot steer a phone.
- [Post-quantum uploads](post-quantum-uploads.md): what is hybrid, and what is classical.
- [Witnesses' restarts](witness-restarts.md): how three that forget allow a fork.
- [Refilling the ledger](retired/refilling-the-ledger.md): why a release is never drawn again.
- [Old disks](old-disks-go-stale.md): what erasing a key gains.
