# Bugs
Each page says how one bug showed, what caused it, how it was fixed and what that cost. Those that are still open are among [the known issues](../../README.md#known-issues).
[A table](tests.md) leads from a bug's id to its tests.
A page says who found its bug: the review of `998b8ca`, an independent tester, or the check of the promises. A page that names nobody is of a bug that came up while a neighbouring fix was being written or reviewed, where that was not recorded.

- [E1: in a long job, nearly all phones held back on the same day](e1-worst-case-noise-and-the-pace.md)
- [E3: a guest that allows debugging unsealed the keyring](e3-debugged-guest-unsealed-the-keyring.md)
- [E4, K16: a slightly larger fleet made an admitted job release nothing](e4-a-larger-fleet-released-nothing.md)
- [E5: raising the firmware floor rewrote the log's past](e5-firmware-floor-rewrote-the-past.md)
- [E7: an unendorsed build could dictate numbers that carry a genuine quote](e7-partials-from-unendorsed-builds.md)
- [G1: a stranger's short burst deadlocked a witness](g1-a-burst-deadlocks-a-witness.md)
- [G2: two fast clocks carried witnessed time ahead without limit](g2-fast-witnesses-carried-time-ahead.md)
- [G2b: fast witnesses gained 20 minutes at each election](g2b-fast-witnesses-gained-at-each-election.md)
- [G3: a ledger replica whose disk hung froze whoever followed it](g3-a-hung-ledger-replica-froze-its-followers.md). Its mechanism is replaced: see [the-ledger-without-raft](../the-ledger-without-raft.md).
- [G3b: a ledger replica that got heartbeats and no entries served its old state for ever](g3b-a-ledger-replica-that-got-no-entries.md). Its mechanism is replaced: see [the-ledger-without-raft](../the-ledger-without-raft.md).
- [G4: a job's validity depended on the machine's logarithm](g4-validity-depended-on-the-logarithm.md)
- [G4b: a job on the edge of its check could still be offered](g4b-a-job-on-the-edge-was-offered.md)
- [G5, K21: one endorser could fill the log, and past 1 GiB no front could start](g5-one-endorser-could-fill-the-log.md)
- [G5b: callers with a token could have any number of blobs in flight](g5b-callers-with-a-token-held-any-number-of-blobs.md)
- [G6, K19: a restored ledger signed a second checkpoint of the same size](g6-a-restored-ledger-signed-twice.md)
- [G6b: a refilled ledger could not go on with three witnesses](g6b-a-refilled-ledger-needed-all-four-witnesses.md). Its mechanism is replaced: see [the-ledger-without-raft](../the-ledger-without-raft.md).
- [G6c: two backups that were restored in turn split the witnesses](g6c-two-backups-split-the-witnesses.md). Its mechanism is replaced: see [the-ledger-without-raft](../the-ledger-without-raft.md).
- [G6d: two ledgers with one key could split the witnesses for good](g6d-two-ledgers-split-the-witnesses.md). Its mechanism is replaced: see [the-ledger-without-raft](../the-ledger-without-raft.md).
- [G6e: a backup's unsigned end stopped the ledger, once another entry had been signed in its place](g6e-a-backups-end-against-a-signed-entry.md). Its mechanism is replaced: see [the-ledger-without-raft](../the-ledger-without-raft.md).
- [G6f: one lying witness could keep a restarted ledger shut](g6f-a-lying-witness-kept-the-ledger-shut.md). Its mechanism is replaced: see [the-ledger-without-raft](../the-ledger-without-raft.md).
- [G6g: a lying witness could keep a new leader bidding](g6g-a-liar-kept-the-ledger-bidding.md). Its mechanism is replaced: see [the-ledger-without-raft](../the-ledger-without-raft.md).
- [G6h: two votes that outlive their entries stop the ledger](g6h-votes-that-outlive-their-entries.md). Its mechanism is replaced: see [the-ledger-without-raft](../the-ledger-without-raft.md).
- [G6i: a disk that failed during a replacement left a witness's vote without its entries, or its disk full](g6i-a-draft-and-a-failing-disk.md). Its mechanism is replaced: see [the-ledger-without-raft](../the-ledger-without-raft.md).
- [G7: the audit passed a log with withheld entries if no witness answered](g7-silent-witnesses-passed-an-audit.md)
- [G7b: an audit called a genuine release unlogged, if the front was behind](g7b-a-front-that-was-behind-failed-a-release.md)
- [G8: replacing an endorser made an honest log fail every audit](g8-a-replaced-endorser-failed-the-past.md)
- [G9: a later job crowded out a renewal](g9-a-later-job-crowded-out-a-renewal.md)
- [G10: a key that an unendorsed chip quoted first was never offered](g10-a-key-from-an-unendorsed-chip.md)
- [G11: a large blob that was stored could never be read](g11-a-stored-blob-was-unreadable.md)
- [G13: the planner logged an entry so long that every witness refused the log](g13-an-entry-too-long-for-witnesses.md)
- [G14: a 404 for a tile could be cached, and then failed honest audits](g14-a-cached-404.md)
- [G15: the auditor called a hidden offer a failed attempt](g15-a-hidden-offer-called-an-attempt.md)
- [G16: with about 480,000 blobs, an empty ledger replica could never catch up](g16-a-list-of-parts-too-long-to-send.md). Its mechanism is replaced: see [the-ledger-without-raft](../the-ledger-without-raft.md).
- [G17: retiring a job's successor ended the job's own renewals](g17-a-retired-successor-ended-renewals.md)
- [H1: an outage was released as a wave of scams](h1-an-outage-looked-like-a-wave.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1b: the day after an outage was released as a wave](h1b-the-day-after-an-outage.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1c: a long outage of part of the fleet became the usual thing](h1c-a-long-outage-became-usual.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1d: a lying front could hide a release's marks](h1d-a-front-hid-the-marks.md)
- [H1e: a release that had only just come out was shown without its marks](h1e-marks-from-an-earlier-list.md)
- [H1f: a job with a new name took an outage for the whole fleet](h1f-a-new-name-hid-an-outage.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1g: an outage of a young or growing fleet stopped being marked](h1g-a-young-or-growing-fleet-hid-an-outage.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1h: the console did not show that a job goes by a smaller fleet](h1h-the-console-hid-a-smaller-fleet.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1i: phones that all came in one hour were not missed](h1i-a-pile-was-no-evidence.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1j: one busy day marks the ordinary days after it](h1j-one-busy-day-marks-the-days-after-it.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1k: a lasting outage was not marked in hours whose share was too low](h1k-an-outage-lowered-its-own-hours-shares.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1l: a pile in a quiet hour had no mark](h1l-a-pile-in-a-quiet-hour.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1m: in a deployment's first days, a pile in a quiet hour had no mark](h1m-a-pile-in-a-young-deployment.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1n: in a deployment's first days, one pile hid the next](h1n-one-pile-hid-the-next.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1o: a pile that came every day became usual](h1o-a-daily-pile-became-usual.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1p: in a deployment's first days, a busy hour that lost uploads had no mark](h1p-a-busy-hour-lost-uploads-unmarked.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1q: an outage that came every day became the fleet's rhythm](h1q-a-daily-outage-became-the-fleets-rhythm.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1r: the median hour was taken for a 24th of the fleet](h1r-the-median-hour-was-taken-for-a-24th.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1s: a fleet's first steady days marked it for good](h1s-the-first-steady-days-marked-a-fleet-for-good.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1t: an outage that recurred was judged by totals alone](h1t-a-recurring-outage-was-judged-by-totals.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H1u: an outage on every evening lowered whole days, with no mark](h1u-an-evening-outage-lowered-whole-days.md). Its marks are gone: see [measuring-coverage](../measuring-coverage.md).
- [H2: most quotients were biased](h2-quotients-of-different-rows.md)
- [H2b: a quotient of check-ins was cut on each side alone](h2b-a-quotient-of-check-ins-was-cut.md)
- [H4: a model that did not fit filled the disk, and the phone could then neither upload nor opt out](h4-a-model-filled-the-disk.md)
- [H5, K20: an offer, or a slow phone, made the time of an upload show its warnings](h5-an-offer-stretches-the-fixed-time.md)
- [H6: a weekly rate's interval was too narrow](h6-weekly-intervals-too-narrow.md)
- [H8: a new model's warnings were counted under the old model's version](h8-a-new-model-under-the-old-version.md)
- [H8b: a phone that could not name its model passed for one that saw nothing](h8b-a-phone-that-recorded-nothing.md)
- [H8c: a value that an old app's schema lacked dropped the whole warning](h8c-a-new-models-score-dropped-the-warning.md)
- [H9, K12: a stale view fitted two budgets into 26 days](h9-a-stale-view-ages-charges-early.md)
- [H10: a damaged file stopped the SDK, and a missing one reset its protection](h10-a-damaged-or-missing-file.md)
- [H11: a slow server held a check-in without end](h11-a-slow-server-held-a-check-in.md)
- [H12: changes that the schema allows made rates and averages wrong](h12-schema-changes-biased-rates.md)
- [H12b: a running job cut the values of a widened range, with no mark](h12b-a-widened-range-was-cut.md)
- [H12c: an old app answered a rate that covered new values without naming them](h12c-old-apps-answered-about-new-values.md)
- [H12d: a front could hide the caveat `outgrown` from a reader who knew the wider schema](h12d-a-front-hid-outgrown.md)
- [H12e: old apps were left out of a count, with no mark](h12e-old-apps-left-out-unmarked.md)
- [H12f: the share of phones with a new version read 100%](h12f-every-phone-seemed-updated.md)
- [H12g: a reader with an old schema took the front's word that a job cut nothing](h12g-an-old-schema-on-both-sides.md)
- [H12h: a cohort lacked the old apps, with no mark](h12h-a-cohort-lacked-old-apps.md)
- [H12i: a count of a new table lacked the old apps, with no mark](h12i-a-new-table-lacked-old-apps.md)
- [H13: rows whose group was NULL vanished](h13-null-groups-vanished.md)
- [H13b: the console's totals left out new values](h13b-a-sum-that-lacked-new-values.md)
- [H13c: a sum over a `CASE` was never marked as outgrown](h13c-a-case-was-never-outgrown.md)
- [H13d: a schema could list other values for `action`, and warnings then fell in no cohort](h13d-other-values-for-action.md)
- [H13e: a sum over a long list was never marked as outgrown](h13e-a-long-list-was-never-outgrown.md)
- [H13f: a schema could allow rows that a phone cannot hold](h13f-rows-that-did-not-fit.md)
- [H14: selecting a rate lowered a count beside it](h14-a-rate-lowered-a-count.md)
- [H14b: a rate chose the cohorts for which a count was kept](h14b-a-rate-chose-the-cohorts-of-a-count.md)
- [H15: a domain was still sent after the user had turned domains off](h15-a-domain-in-a-pending-upload.md)
- [H16: `hours_ago` mixed the phone's clock with witnessed time](h16-ages-mixed-two-clocks.md)
- [H17: lists that admission allows took a phone to 530 MB](h17-long-lists-took-too-much-memory.md)
- [H18: some arguments in SQL were accepted and ignored](h18-ignored-arguments.md)
- [H20: a full disk or an unreadable file stopped the SDK from opening or uploading](h20-files-that-nothing-depends-on.md)
- [J1: a replacement that the ledger could not dial made releases that nobody may read](j1-release-from-an-unlogged-chip.md)
- [J2: a phone whose key was gone could upload nothing for up to 25 hours](j2-an-upload-to-a-key-that-is-gone.md)
- [J3: a group that was added while an upgrade waited went on serving the old build](j3-group-added-during-an-upgrade.md)
- [J4: commands waited for ever for a group that had been drained](j4-waiting-for-a-drained-group.md)
- [J5: a group that was added during a rotation accepted only one set of role tokens](j5-group-added-during-a-rotation.md)
- [J6: junk for a removed group could page the operator](j6-junk-for-a-removed-group.md)
- [K1, T2: any watermark was believed](k1-any-watermark-was-believed.md)
- [K2: a rollback could go unseen, and the release was short](k2-a-rollback-went-unseen.md)
- [K2b: a leader that was cut off from the witnesses stopped its group](k2b-a-leader-cut-off-from-the-witnesses.md)
- [K2c: two running copies of a group could release a short hour](k2c-two-running-twins.md)
- [K2d: a copy that was shut out could still close the other copy's keys](k2d-a-shut-out-copy-closed-the-others-keys.md)
- [K2e: a close that arrived late left acknowledged uploads out of a release](k2e-a-late-close-left-uploads-out.md)
- [K2f: batches that were never committed could hide a rollback](k2f-uncommitted-batches-hid-a-rollback.md)
- [K2g: a copy that was shut out still gave new keys](k2g-a-shut-out-copy-gave-new-keys.md)
- [K2h: a close had the same mark in two histories](k2h-one-mark-for-two-histories.md)
- [K2i: a group could hold a key without the uploads that another history had saved under it](k2i-a-key-came-back-without-its-counts.md)
- [K2j: a key could be called unused without the watermark moving](k2j-a-key-was-called-unused-at-an-old-watermark.md)
- [K2k: a copy that was shut out logged a watermark, and the later copy took it for a rollback](k2k-a-shut-out-copy-logged-its-watermark.md)
- [K2l: a copy that is shut out can cost the later copy an hour, through the fourth witness](k2l-a-shut-out-copy-speaks-through-the-fourth-witness.md)
- [K3, E2: a chip whose endorsements ended a year ago was given today's keys](k3-a-retired-chip-got-todays-keys.md)
- [K3b: a host that swapped two states had today's counts given to a retired chip](k3b-a-swapped-state-gave-a-partial.md)
- [K3c: after 45 days, a restart needed the ledger](k3c-renewals-did-not-outlast-a-restart.md)
- [K3d: a long renewal could not be shown to peers, and nothing said so](k3d-a-renewal-too-long-to-show.md)
- [K3e: after an outage, a group saved nothing on its last endorsed day](k3e-no-sealing-key-on-the-last-day.md)
- [K4, E6: installing the app again gave a running job a second budget](k4-a-reinstall-gave-a-second-budget.md)
- [K4b: a folder that was restored from a backup gave a running job a second budget](k4b-a-restored-folder-gave-a-second-budget.md)
- [K4c: a phone whose whole disk goes back to a snapshot gives a running job a second budget](k4c-a-snapshot-gives-a-second-budget.md)
- [S10: a phone that runs once a day skips the day on which it fetches a token](s10-one-run-a-day.md)
- [SG1: nodes reported hours lost after single restores](sg1-hours-lost-after-single-restores.md)
- [S11: a phone that stays away until its upload's key is gone loses that day](s11-no-verdict-after-the-key.md)
- [Which of 0.1's caveats were faults, and what became of each](../caveats-that-were-faults.md)
- [Letting the protocol grow](../letting-the-protocol-grow.md)
- [K4d: a folder that had been closed stayed locked while the app started a child process](k4d-a-closed-folder-stayed-locked.md)
- [K4e: without times of creation, as on Android, many restored folders were not noticed](k4e-android-missed-most-restores.md)
- [K4f: without times of creation, a change of owner, mode or label looked like a restore](k4f-a-relabel-looked-like-a-restore.md)
- [K4g: a backup that caught a stamp while it was full was believed](k4g-a-backup-could-catch-a-full-stamp.md)
- [K4h: a later backup emptied the copy of a full stamp](k4h-a-later-backup-emptied-a-full-stamp.md)
- [K4i: incremental backups could make a stamp again](k4i-incremental-backups-remade-a-stamp.md)
- [K4j: a state that was replaced by an empty one lived on in a hard link](k4j-an-emptied-state-lived-on-in-a-hard-link.md)
- [K4k: a killed write left the old state whole in a hard link](k4k-a-killed-write-left-a-hard-link-whole.md)
- [K4l: a write returned although the old stamp was still alive](k4l-a-write-returned-though-the-old-stamp-lived.md)
- [K4m: an unusual error of `fallocate` failed every write of the state](k4m-an-error-of-fallocate-failed-every-write.md)
- [K4n: an update of the SDK was taken for a restore](k4n-an-update-was-taken-for-a-restore.md)
- [K5, R7: a good disk that proved a loss was set aside, and the release was short](k5-a-good-disk-was-set-aside.md)
- [K6, V9, X14: a release was called lost although its group was healthy](k6-a-release-was-called-lost.md)
- [K6b: a group gave the ledger an empty release that it had never kept](k6b-a-group-gave-back-an-empty-release.md)
- [K7: one start with clocks a year ahead stopped a deployment for a year, and one early view a phone](k7-a-start-with-wrong-clocks.md)
- [K8, V7, X13: the issuer forgot whom it had served](k8-the-issuer-forgets.md)
- [K8b: an empty copy of the register counted towards the issuer's majority](k8b-an-empty-copy-made-a-majority.md)
- [K8c: the issuer waited for a machine that had been declared lost](k8c-the-issuer-waited-for-a-lost-machine.md)
- [K8d: the issuer gave no tokens while the ledger was down](k8d-no-tokens-while-the-ledger-was-down.md)
- [K8e: one lying witness could get an account a second token, or keep the issuer from starting](k8e-a-lying-witness-misled-the-issuer.md)
- [K8f: after a power cut, the issuer waited for a replica that the ledger had dropped](k8f-the-issuer-waits-for-a-dropped-replica.md)
- [K8g: one witness could fill the issuer's log](k8g-a-witness-filled-the-issuers-log.md)
- [K8h: two issuers that ran at once gave an account two tokens](k8h-two-issuers-give-two-tokens.md)
- [K8i: a start that was cut short could outrank the next, and stop tokens](k8i-a-start-that-was-cut-short-outranks-the-next.md)
- [K8j: an issuer that died while it started left keepers refusing the one that served](k8j-another-issuers-unfinished-start-stops-tokens.md)
- [K8k: a witness's whole error went into the ledger's log file](k8k-a-witness-could-fill-the-ledgers-log.md)
- [K8l: a ballot that found no quorum logged the witnesses' whole errors](k8l-a-lost-ballot-logged-whole-errors.md)
- [K8m: witnesses that kept changing their complaints filled the ledger's log file](k8m-changing-complaints-filled-the-ledgers-log.md)
- [K10: after a few seconds of failed writes, a replica crashed at every start](k10-a-block-that-could-not-be-read.md)
- [K11: a token counted in two groups on a day whose lineup was replaced](k11-a-token-counted-in-two-groups.md)
- [K13: one enclave that ran on with an old time made old disks open expired uploads](k13-an-old-time-vouched-for-old-disks.md)
- [K14: checks and promises had been made more lenient](k14-checks-were-made-lenient.md)
- [K15: a sealing key that was proposed two days late held up a follower](k15-a-late-sealing-key.md)
- [K17: a job that was created in an hour's last minute was short in its first hour](k17-a-short-first-hour.md)
- [K17b: a job that came late in the hour after midnight was not marked](k17b-late-in-the-hour-after-midnight.md)
- [K17c: a job that came late after midnight was not marked until an hour had closed](k17c-a-late-job-before-the-days-first-close.md)
- [K18: a loss of the ledger's disks undid drains, retirements and revocations](k18-withdrawals-were-not-logged.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [K20b: a stall in the middle of a step showed how long its work took](k20b-a-stall-showed-the-work.md)
- [K20c: a stall showed whether a check-in had warnings to write](k20c-a-stall-showed-a-write.md)
- [K20d: a stalled disk can show that a row was being written as a task began](k20d-a-stalled-disk-shows-a-write.md)
- [K20e: after a task on a full disk, no row was kept](k20e-a-task-on-a-full-disk-stopped-recording.md)
- [K20f: a flush from within a request hung for ever](k20f-a-flush-could-hang.md)
- [K20g: on a full disk, a pile of rows ended the use of the change log](k20g-a-pile-of-rows-ended-the-change-log.md)
- [K22: one witness that lost its disk could hide a rollback](k22-one-forgetful-witness-hid-a-rollback.md)
- [K22b: two witnesses that lost their disks could hide a rollback](k22b-two-empty-registers-hid-a-rollback.md)
- [K22c: a short rollback goes unseen if no witness can show it](k22c-no-witness-remembers.md)
- [K22d: a backup from before the first takeover trusted empty registers](k22d-a-backup-from-the-first-start.md)
- [K22e: anything that answered 404 passed for a witness that had been heard](k22e-a-stranger-passed-for-a-witness.md)
- [K22f: a replica that was behind refilled empty registers with an old watermark](k22f-an-old-watermark-refilled-a-register.md)
- [K22g: a late write, or a copy that was shut out, refilled empty registers with an old watermark](k22g-a-late-write-refilled-a-register.md)
- [K22h: a first start that was held up refilled empty registers with an old watermark](k22h-a-held-up-first-start-refilled-a-register.md)
- [K23: a release was called lost, and then came](k23-lost-and-then-served.md)
- [K23b: the judges excused a release that was merely stuck](k23b-the-judges-excused-a-stuck-release.md)
- [K23c: a front that started did not always give the ledger its releases back](k23c-a-front-kept-its-copies-to-itself.md)
- [K23d: a front that was frozen while the ledger lost its disks gave nothing back](k23d-a-frozen-front-gave-nothing-back.md)
- [M2: a machine that was declared lost came back on its old disk, and counted](m2-a-lost-machine-came-back.md)
- [M2b: a replacement that was marked as lost stayed so for good](m2b-a-replacement-stayed-marked-as-lost.md)
- [M4: five machines reported a loss with only two bad disks](m4-a-replacement-still-counted-as-lost.md)
- [N1: the measured share of answers held back was wrong in both directions](n1-held-back-mismeasured.md)
- [N1b: in a wave, phones held back a third of a job's answers, and nothing warned of it](n1b-a-wave-was-held-back-unmarked.md)
- [N1c: phones held back from a job with noise for the worst case, with no mark](n1c-other-jobs-used-up-the-limit.md)
- [N1d: phones held back after a long release, with no mark](n1d-the-dear-end-of-a-long-release.md)
- [N1e: a clock on the other side of midnight made phones hold back, with no mark](n1e-a-clock-across-midnight.md)
- [N1f: the margin of the measured share held back was not true](n1f-the-margin-of-the-share-held-back.md)
- [N2: the console showed equal models as different](n2-equal-models-looked-different.md)
- [N3: the plan said that bounds cut nothing when they cut a third](n3-plan-missed-what-bounds-cut.md)
- [N3b: a trial's true average was cut by the job's bounds](n3b-a-trials-truth-was-cut-by-the-bounds.md)
- [N3c: a trial misread dates without hyphens, and empty phones](n3c-a-trial-misread-dates-and-phones.md)
- [N4: `tally job retire ID` said that a renewing job was retired, and it went on](n4-retiring-one-term.md)
- [N4b: retiring a name revived a job that had ended](n4b-retiring-a-name-revived-a-job.md)
- [N4c: a successor with a later start left a gap](n4c-a-late-successor-left-a-gap.md)
- [N4e: a front that was behind retired a name, and a job of that name went on](n4e-a-front-that-was-behind-missed-a-job.md)
- [N4f: a mistyped name was taken for the start of an id](n4f-a-mistyped-name-was-taken-for-an-id.md)
- [N4g: retiring the middle one of three jobs left a gap](n4g-retiring-a-middle-job-left-a-gap.md)
- [N5: uploads that came too late counted as saved in the alerts](n5-late-uploads-counted-as-saved.md)
- [N5b: a stranger could make TallyUploadsLate page](n5b-a-stranger-could-page-for-late-uploads.md)
- [N5c: a stranger could silence TallyUploadsLate](n5c-copies-could-hide-late-uploads.md)
- [N5d: a replica that replayed its log silenced TallyUploadsLate](n5d-a-replay-hid-late-uploads.md)
- [N5e: a replay in a group that takes no uploads silenced TallyUploadsLate](n5e-a-replay-in-an-idle-group-hid-late-uploads.md)
- [N6: a company's certificate that named any IP address stopped uploads](n6-a-certificate-that-names-an-address.md)
- [N7: the console did not say which releases were partial](n7-partial-releases-unmarked.md)
- [N8: the console showed an old job's numbers under a new job's question](n8-old-numbers-under-a-new-question.md)
- [N9: the example script added subtotals to cohorts](n9-subtotals-added-to-cohorts.md)
- [N10: the demo's estimates for each hour missed their intervals](n10-demo-hourly-estimates.md)
- [N11: an export's `--from` dropped a time's offset](n11-export-dropped-an-offset.md)
- [N11b: an export left out an earlier job whose releases had another length](n11b-an-export-left-out-an-earlier-job.md)
- [N12: a short last week was charted among whole ones](n12-a-short-last-week.md)
- [N15: the audit's worst case left out coming renewals](n15-the-worst-case-left-out-renewals.md)
- [O1, M3: the old process of a replaced machine still spoke for it](o1-a-replaced-machine-woke-up.md)
- [O2: replacing an endorser after an upgrade left a release with no coordinator](o2-release-with-no-coordinator.md)
- [O2b: a release could still be left with no coordinator, and was then pending for ever](o2b-no-coordinator-after-a-lower-quorum.md)
- [O2c: an offer that no phone had accepted stopped all later ones](o2c-a-needless-reader-stopped-offers.md)
- [O2d: an offer that is logged by hand stops later ones, if a release begins with it](o2d-an-offer-logged-by-hand-stops-later-ones.md)
- [O3: phones went on sending to a retired build](o3-a-retired-build-stayed-on-offer.md)
- [O3b: a silent front was taken to know of a retirement](o3b-a-silent-front-was-taken-to-know-of-a-retirement.md)
- [O3c: a retry reached a retired build](o3c-a-retry-reached-a-retired-build.md)
- [O4: two drains at once drained every group, for good](o4-two-drains-at-once.md)
- [O4b: two drains from two copies of `admin/` drained every group](o4b-two-drains-from-two-folders.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O4c: two copies of `admin/` could make two groups with one number](o4c-two-groups-with-one-number.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O4d: a group's number was given again after the directory was lost](o4d-a-lost-directory-forgot-a-groups-number.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O5: a running chip's endorsements lapsed unseen](o5-a-chips-endorsements-lapsed-unseen.md)
- [O6: installing a new aggregator stopped the deployment at its next start](o6-installed-build-stops-the-start.md)
- [O6b: a replica that had lost its disk ran the installed build](o6b-an-empty-replica-ran-the-installed-build.md)
- [O7: rotating the roles' tokens undid a machine's settings](o7-rotation-undoes-settings.md)
- [O7b: an old copy of the issuer's folder brought a leaked seed back](o7b-a-leaked-seed-came-back.md)
- [O7c: a replaced issuer honoured the trial credentials again](o7c-old-credentials-came-back.md)
- [O7d: a power that was taken out on a machine came back with an old file](o7d-a-power-that-was-taken-out-came-back.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7e: trial accounts that had never run counted as the newest](o7e-trial-accounts-that-never-ran-came-back.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7f: a stale read could make a replaced seed the newest](o7f-a-stale-read-revived-a-seed.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7g: a lost directory forgot which of the issuer's settings were replaced](o7g-a-lost-directory-forgot-what-was-replaced.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7h: a run that was on offer got a second key after the directory was lost](o7h-a-lost-directory-gave-a-run-a-second-key.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7i: a broken front that hung up early could fill the log with revocations](o7i-a-front-that-hung-up-could-fill-the-log.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7j: a file from before `revision` was raised lost every power](o7j-an-old-revision-lost-every-power.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7k: an old file lowered the quorum of endorsers again](o7k-an-old-file-lowers-the-quorum-of-endorsers.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7l: a power came back at the very revision that took it out](o7l-a-power-came-back-at-the-revision-that-took-it-out.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7m: an ignored power came back when `revision` was raised for another](o7m-an-ignored-power-came-back-when-the-revision-was-raised-for-another.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7n: a ledger replica that had used up its 1,024 powers said nothing of it](o7n-a-replica-at-its-bound-said-nothing.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7o: a lost directory forgot the powers that a node had gained](o7o-a-lost-directory-forgot-later-powers.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7p: a front with stricter endorsers called a genuine release gone for good](o7p-a-genuine-release-was-called-gone.md)
- [O7q: a power that a node gained was shown as revoked](o7q-a-gained-power-was-shown-as-revoked.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7r: a ledger replica with an old configuration offered a retired gateway key](o7r-an-old-file-offered-a-retired-gateway-key.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7s: a gateway key that was never offered passed for the newest](o7s-an-abandoned-gateway-key-passed-for-the-newest.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7t: `tally gateway offer` from an old copy of the folder put a replaced key back on offer](o7t-an-old-folder-offered-a-replaced-key.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7u: a revocation whose entry was lost was never logged again](o7u-a-revocation-was-not-logged-again.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O7v: an old copy of the folder can put an abandoned gateway key on offer](o7v-an-old-folder-offers-an-abandoned-key.md)
- [O8: `tally status` passed while a group refused all its uploads](o8-a-group-behind-the-ledger.md)
- [O9: an interrupted `tally group add` made a second group](o9-interrupted-group-add.md)
- [O10: while an endorser was being replaced, an upgrade drained the old groups too soon](o10-upgrade-drains-too-soon.md)
- [O11: a small deployment kept uploads and their keys for months](o11-old-log-stayed-for-months.md)
- [O12: two changes of the gateway's key in two days failed every later audit](o12-a-third-gateway-key.md)
- [O14: an ordinary upgrade paged for two days](o14-an-upgrade-paged-for-two-days.md)
- [O14b: groups that waited for their first day were taken for drained](o14b-waiting-groups-were-taken-for-drained.md)
- [O15: a live node with a full disk was taken for a lost one](o15-full-disk-taken-for-lost.md)
- [O16: a ledger that had lost its directory could not be told that a first group was removed](o16-removed-first-group.md)
- [O17: `tally upgrade` ignored `TALLY_TOKEN`](o17-upgrade-ignores-the-token.md)
- [O18: `tally upgrade` logged any file, and waited without end](o18-upgrade-to-any-file.md)
- [O18b: `tally upgrade` logged a program that was no aggregator](o18b-upgrade-to-any-program.md)
- [O18c: `tally init` took any program for the aggregator](o18c-init-with-any-program.md)
- [O19: a front with an empty, full disk did not start](o19-a-front-on-a-full-disk.md)
- [O20: `tally status` passed while a witness or the only front could not write](o20-a-disk-that-fails-unseen.md)
- [O21: `tally group remove` removed a group that releases still needed](o21-a-needed-group-was-removed.md)
- [O22: an upgrade from an old copy of `admin/` left half the uploads with the old build](o22-an-upgrade-missed-a-group.md)
- [O22b: `tally group add` from an old copy of `admin/` put the old build back in service](o22b-an-old-folder-added-the-old-build.md)
- [O22c: an old copy of `admin/` missed a drained group, and mending it changed a weight](o22c-an-old-folder-missed-a-drained-group.md)
- [O22d: an old copy of `admin/` missed a group once the directory was lost](o22d-an-old-folder-and-a-lost-directory.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O22e: after a restore, a group that had been removed held up every upgrade](o22e-a-removed-group-held-up-upgrades.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O22f: so did a group that an earlier `tally` had removed](o22f-an-earlier-removal-held-up-upgrades.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O23: `tally machine update` refused a machine whose group had been removed](o23-an-update-refused-its-own-machine.md)
- [O23b: the same, where the other role was a witness or a relay](o23b-an-update-refused-a-witnesss-machine.md)
- [O24: a column that had been added to the schema could vanish again](o24-an-added-column-vanished.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O24b: after an early schema was given back, the next one took columns away](o24b-an-early-schema-was-built-upon.md). Its mechanism is replaced: see [one-configuration](../one-configuration.md).
- [O25: `tally group add --at` took over the group of an interrupted upgrade](o25-an-add-took-over-an-upgrades-group.md)
- [Q1: a group whose disks were sized by its weight filled them with a sort, again and again](q1-a-sort-filled-the-disk.md)
- [Q2: a flipped bit waited unseen, and replacing another machine then lost the day](q2-a-flipped-bit-waited-unseen.md)
- [Q3: a few exports of one large release ended a front](q3-large-exports.md)
- [Q4: a replica that was restoring held up a cold start for two restores](q4-a-restore-held-up-a-cold-start.md)
- [Q5: many large jobs took over a gigabyte that admission did not count](q5-large-jobs-memory-was-not-counted.md)
- [R1, V1, M1: one lost disk lost acknowledged uploads, after a cut had moved](r1-a-moving-cut-and-one-lost-disk.md)
- [R2, O13: a cold start looped, and the group then gave up whole slots](r2-a-cold-start-that-looped.md)
- [R2b: a cold start waited for ever, if the machine with the best log could not dial](r2b-the-best-log-could-not-dial.md)
- [R3: a replacement that waited for its endorsers got a vote, and a rolling restart stopped the group](r3-a-voter-that-took-no-entries.md)
- [R4, V2: one replica whose disk hung stopped its group](r4-a-disk-that-hangs.md)
- [R4b: a restart just as another machine's disk began to hang stopped the group](r4b-a-restart-beside-a-hung-disk.md)
- [R4c: one very slow disk made every cold start fail](r4c-a-slow-disk-stopped-every-cold-start.md)
- [R4d: a machine whose disk hangs could not be told that another was lost](r4d-a-hung-disk-never-heard-of-a-loss.md)
- [R4e: of two machines whose disks hang, one was never asked for its report](r4e-a-hung-machine-was-never-asked.md)
- [R4f: the issuer's hung disk went unnoticed, and `tally status` blamed the network for others](r4f-the-issuers-hung-disk-went-unnoticed.md)
- [R4g: a front whose disk hung accepted a revoked token, and served no new release](r4g-a-front-waited-for-its-hung-disk.md)
- [R5: a replica whose checkpoint was slow to restore never caught up, and held up cold starts](r5-a-slow-restore.md)
- [R6: each cold start put off the watermark](r6-cold-starts-put-off-the-watermark.md)
- [R8: after a wipe and a slow clock, one disk of an abandoned history beat two good ones](r8-an-abandoned-history-won.md)
- [R8b: the test of two clones' disks failed one time in four](r8b-the-test-of-two-clones-raced.md)
- [R8c: after a wipe and a slow clock, one old disk made the loss be reported again](r8c-a-wipe-was-reported-twice.md)
- [R8d: after a restore on a slow clock, one abandoned disk cost the open slots a second time](r8d-one-old-disk-after-a-slow-restore.md)
- [R8e: after a restore on a slow clock, one late watermark cost the open slots a second time](r8e-one-old-watermark-after-a-slow-restore.md)
- [R8f: after a wipe on a slow clock, one late watermark cost the open slots a second time](r8f-one-old-watermark-after-a-slow-wipe.md)
- [R8g: after a wipe whose generation had the number of an old one, a late watermark cost the open slots a second time](r8g-a-wipe-with-an-equal-number.md)
- [R8h: a disk that a cold start passes over gives no evidence of a loss](r8h-a-passed-over-disk-showed-no-loss.md)
- [R8i: one disk of a copy that took no upload costs the open slots](r8i-an-idle-copys-disk-costs-the-open-slots.md)
- [R8j: the disk of an idle copy won a cold start, if a good disk was behind](r8j-an-idle-copy-won-beside-a-disk-that-was-behind.md)
- [R8k: an idle copy that was started from one backup won a cold start](r8k-an-idle-copy-of-one-disk-wins.md)
- [R8l: an idle copy can still cost the open hours](r8l-an-idle-copy-can-still-cost-the-open-hours.md)
- [R10: a refilled replica said that it served before its disk had the entries](r10-caught-up-before-the-sync.md)
- [R11: a crash left a copy of the keyring for good](r11-a-crash-left-a-copy-of-the-keyring.md)
- [R12: a later leader's uncommitted entry passed for an earlier commit, so a loss went unreported](r12-a-later-term-passed-for-a-commit.md)
- [R12b: every report grew with each election, until no cold start could finish](r12b-reports-grew-with-every-election.md)
- [R12c: every report grows with each cold start](r12c-reports-grow-with-every-cold-start.md)
- [T1: after a long stall the keyring was too large to pass on](t1-keyring-grew-during-a-stall.md)
- [T3: one closed port on the leader stopped the whole group at midnight](t3-one-closed-port-stopped-the-group.md)
- [T4: a group that waited for its chips' endorsers filled its leader's disk](t4-a-waiting-group-filled-its-disk.md)
- [T5, R9: the simulator did not always repeat](t5-the-simulator-did-not-repeat.md)
- [T6: a test's backup raced the replica that it copied](t6-a-tests-backup-raced-the-replica.md)
- [T7: a test of handshakes failed whenever the server shed load](t7-a-test-took-shedding-for-a-fault.md)
- [T8: a browser test opened enough connections to be shed](t8-a-browser-test-opened-enough-connections-to-be-shed.md)
- [T8b: a connection ended after an answer that did not say so](t8b-a-connection-ended-unannounced.md)
- [U1: an endorser built and signed another commit than the one that it reviewed](u1-another-commit-endorsed.md)
- [U3: the issuer's next key tied uploads to accounts](u3-an-issuer-key-as-a-cookie.md)
- [U4: a front could cut short the relay's hold on an offer](u4-the-hold-on-an-offer.md)
- [U4b: the operator could thin the crowd that reads an offer, by making the relay shed load](u4b-shedding-thinned-an-offers-crowd.md)
- [U5: another job's numbers passed for those of the job that was asked for](u5-another-jobs-numbers.md)
- [U5b: a lying front got a namesake's rows into an export](u5b-a-namesakes-hours-called-missed.md)
- [U5c: a front could log another job than an engineer wrote](u5c-a-front-logged-another-job.md)
- [U5d: a front could change an engineer's job by serving a narrower schema](u5d-a-narrower-schema-changed-a-job.md)
- [U5e: two namesakes that missed the same hours got into one export](u5e-namesakes-that-missed-the-same-hours.md)
- [U5f: a namesake that was retired in mid-hour shared that hour in an export](u5f-a-retired-namesake-shared-an-hour.md)
- [U5g: a renewal was logged beside the job that replaced it](u5g-a-renewal-raced-a-successor.md)
- [U5h: a schema that could not be used turned off a check in silence](u5h-an-unusable-schema-was-passed-over.md)
- [U6: one lying witness kept an auditor on an old log for ever](u6-an-old-log-kept-fresh.md)
- [U7: what an endorser vouched for in one deployment was signed for every other](u7-one-list-for-every-deployment.md)
- [U8, X17: a front's errors and jobs' names could redraw the terminal](u8-drawing-on-the-terminal.md)
- [U8b: a front could scroll its error off the screen](u8b-an-error-scrolled-away.md)
- [U9: cargo's settings could swap a library under an endorser's build](u9-cargo-settings.md)
- [U9b: an endorser's build obeyed settings that appeared after the check](u9b-settings-that-appeared-later.md)
- [U9c: an endorser's build obeyed settings behind a link that a stranger could swap](u9c-a-link-in-a-shared-folder.md)
- [U10: a withdrawn build could forge past releases for ever](u10-a-withdrawn-build-forged-past-releases.md)
- [U10b: any build that was once endorsed could forge a release for the command line](u10b-any-endorsed-build-forged-an-uncharged-release.md)
- [U11: a stalling issuer chose the moment of an account's upload](u11-a-stalling-issuer.md)
- [V3: with two of five replicas gone, every restart stopped the group](v3-two-of-five-gone.md)
- [V4, K9: a leader that could not do its work kept leading](v4-a-leader-that-could-not-work.md)
- [V4b: a leader of the ledger that alone could not reach a group kept leading](v4b-a-ledger-leader-that-could-not-reach-a-group.md)
- [V4c: a leader that alone could not reach another group kept leading, and its releases never came](v4c-a-leader-that-could-not-release.md)
- [V4d: with many large releases due, such a leader still led for minutes](v4d-a-leader-tried-every-large-release-first.md)
- [V4e: a leader of the ledger that reached only a cut-off aggregator kept leading](v4e-a-refusal-passed-for-the-groups-answer.md)
- [V5: one slow clock on the ledger's leader stopped witnessed time](v5-a-slow-leader-stopped-time.md)
- [V6: a slot's grace ran while its group refused every upload](v6-grace-ran-while-uploads-were-refused.md). Its mechanism is gone: see [probes](../probes.md).
- [V6b: a slot's grace ran while its group waited for a third witness](v6b-grace-ran-before-the-register-was-taken-over.md). Its mechanism is gone: see [probes](../probes.md).
- [V6c: a front's stall made a long spell of refusals count as service](v6c-a-stall-ended-a-spell-of-refusals.md). Its mechanism is gone: see [probes](../probes.md).
- [V6d: breaks in service that were each under a minute never added up to an outage](v6d-short-breaks-did-not-add-up.md). Its mechanism is gone: see [probes](../probes.md).
- [V6e: a restart in the middle of an outage hid it](v6e-a-restart-hid-an-outage.md). Its mechanism is gone: see [probes](../probes.md).
- [V6f: a slot's grace ran while the witnesses answered too slowly for any receipt](v6f-grace-ran-while-witnesses-were-slow.md). Its mechanism is gone: see [probes](../probes.md).
- [V6g: a leader that was slow to begin forgot the outage before it](v6g-a-slow-leader-forgot-an-outage.md). Its mechanism is gone: see [probes](../probes.md).
- [V6h: after an outage of the ledger, phones that had just sealed got two seconds of grace](v6h-no-grace-after-an-outage-of-the-ledger.md). Its mechanism is gone: see [probes](../probes.md).
- [V6i: a slot's grace ran while reminders passed and batches got no answer](v6i-grace-ran-while-batches-got-no-answer.md). Its mechanism is gone: see [probes](../probes.md).
- [V6j: restarts hide a standstill of witnessed time](v6j-restarts-hide-a-standstill.md)
- [V6k: a slot's grace runs while every answer to the fronts is late](v6k-late-answers-count-as-grace.md)
- [V6l: one front whose batches get no answer holds up every release](v6l-one-sick-front-holds-up-releases.md)
- [V8: after a power cut from which one replica never returns, the group waits for an operator](v8-one-replica-does-not-return.md)
- [X1, H3: a reader's 1.4 kB of SQL ended a front](x1-sql-that-ended-a-front.md)
- [X1b: a reader's plans could take both of a front's turns](x1b-plans-took-both-turns.md)
- [X2: a stranger could use up a relay's or a front's memory](x2-untaken-answers.md)
- [X2b: strangers who asked for large blobs together grew a front by over a gigabyte](x2b-strangers-loaded-many-large-blobs.md)
- [X2c: strangers who asked for made-up blobs kept phones from a model](x2c-strangers-kept-phones-from-a-model.md)
- [X3, U2: a lying front showed invented numbers through `tally console`](x3-invented-numbers-in-the-local-console.md)
- [X3b: a lying front could invent the share that phones held back](x3b-an-invented-share-held-back.md)
- [X4: listing a job's releases froze the front for phones](x4-a-slow-reader-of-the-mirror.md)
- [X5, H7: a front that was cut off from the ledger made phones destroy their warnings](x5-a-front-cut-off-from-the-ledger.md)
- [X6: one front that did not answer stopped a relay's views](x6-a-silent-front.md)
- [X7: while one group was down, the other groups' phones were refused too](x7-one-group-down.md)
- [X7b: encapsulated retries for one group that was down made a relay refuse every group's phones](x7b-encapsulated-retries-stopped-every-group.md)
- [X8: a stranger made an outage of the relay count as service](x8-a-stranger-vouches-for-the-relay.md). Its mechanism is gone: see [probes](../probes.md).
- [X9: strangers could flood the ledger with a logged endorsement](x9-endorsements-sent-again.md)
- [X10: two models could be logged under one version](x10-two-models-of-one-version.md)
- [X10b: of two models with one version, the SDK fetched one and loaded the other](x10b-the-sdk-fetched-one-model-and-loaded-another.md)
- [X11, G12: creating a retired job or model again succeeded, and did nothing](x11-creating-what-was-retired.md)
- [X12: one job's notes stopped the engineers' API](x12-notes-that-stopped-the-api.md)
- [X15: eight requests from strangers blocked all sign-ins](x15-strangers-block-sign-in.md)
- [X15b: one stranger could fill the queue for signing in](x15b-one-stranger-filled-the-queue-for-sign-in.md)
- [X15c: strangers at many addresses could fill the queue for signing in](x15c-many-strangers-filled-the-queue-for-sign-in.md)
- [X15d: a provider that demands a client secret could no longer be used](x15d-a-provider-that-demands-a-secret-was-shut-out.md)
- [X16: `tally console` did not try the next front](x16-console-stays-with-one-front.md)
- [Y1: through `tally console`, a front got the user's tokens for another application](y1-tokens-for-another-application.md)
- [Y2: the console's link held a lasting token](y2-lasting-token-in-the-link.md)
- [Y3: `tally console` let the front read and set other local programs' cookies](y3-cookies-through-the-console.md)
- [Y4: a phone that was suspended before it sealed destroyed its warnings](y4-suspended-before-sealing.md)
- [Y4b: a pause of the app while it counted destroyed its warnings](y4b-a-pause-while-counting-emptied-the-upload.md)
- [Y5: an upload left after the user had opted out](y5-an-upload-left-after-an-opt-out.md)
- [Y5b: domains stayed on when the disk was full](y5b-domains-stayed-on-when-the-disk-was-full.md)
- [Y6: Python's client reported a cut connection as cheating](y6-a-cut-connection-was-reported.md)
- [Y7: another site could swap the console's token for its own](y7-token-swapped-by-another-site.md)
- [Z1: `make planted-bugs` stopped after 14 of its 54 bugs](z1-planted-bugs-stopped-early.md)
- [Z1b: a second commit before each receipt hid a planted bug from its workload](z1b-a-second-commit-hid-a-planted-bug.md)
- [Z2: the simulator could not find R1 to R5](z2-what-the-simulator-missed.md)
- [Z2b: the judge faulted a true `closed` from a key that had come back](z2b-the-judge-faulted-a-key-that-came-back.md)
- [Z3: four sentences in the documents were false](z3-four-false-sentences.md)
- [Z4: words that were false](z4-words-that-were-false.md)
- [Z5: the judge believed a phone that said it had held back](z5-the-judge-believed-what-phones-held-back.md)

### Found in `0a02a54c`, or in its fixes
- [A proposer was ready without its blobs](a-proposer-was-ready-without-its-blobs.md)
- [A restored entry that one witness had cosigned outranked the witnessed log](a-restored-entry-outranked-the-witnessed-log.md)
- [AN1: a sum took the `ELSE` branch](an1-a-sum-took-the-else-branch.md)
- [AN12: a release of several days went by its last day](an12-a-long-release-went-by-its-last-day.md)
- [AN14: regions that were numbers had the whole fleet's phone-days](an14-regions-that-are-numbers.md)
- [AN15: a sum over a retired job and its replacement had their shared check-ins twice](an15-shared-check-ins-were-summed-twice.md)
- [AN16: one test of a domain lost most phones, unmarked](an16-a-test-of-a-domain-lost-most-phones.md)
- [AN17, AN18, CN14: Prometheus had other rows than the result, and lacked `beyond_bounds`](an17-an18-cn14-prometheus-had-another-result.md)
- [AN2, AN11: the caveat `unlisted` was missing where rows were lost, and given where none were](an2-an11-unlisted-was-missing-or-false.md)
- [AN20: a sum lost the `beyond_bounds` of its rows](an20-a-sum-lost-beyond-bounds.md)
- [AN21: a replaced job's `HAVING` dropped its successor's rows](an21-a-replaced-having-dropped-rows.md)
- [AN22: a cohort that had all of the few old phones was short, unmarked](an22-old-phones-in-one-cohort.md)
- [AN23: a difference of percentiles had an interval that missed](an23-a-difference-of-percentiles.md)
- [AN24: a retired job's newest release was an empty one](an24-a-retired-jobs-empty-last-release.md)
- [AN25: `older_apps` was dropped just when it mattered](an25-older-apps-was-dropped-when-it-mattered.md)
- [AN3: `uploads` lacked the phones that added to no count](an3-uploads-lacked-quiet-phones.md)
- [AN30: default bounds were called `bounded`](an30-default-bounds-were-called-bounded.md)
- [AN32, CN31: the compiler and the caveat disagreed on which jobs need all uploads](an32-clauses-on-partial-uploads.md)
- [AN4, RC6: sums left out cohorts and releases, unmarked](an4-rc6-sums-left-things-out-unmarked.md)
- [AN5: a wave fell outside its interval](an5-a-wave-fell-outside-its-interval.md)
- [AN6, AN13, AN19: days by `event_date` took every cohort to be as late as the fleet](an6-an13-an19-late-instalments.md)
- [AN7: a clamped percentile or a raised average had no caveat](an7-clamped-values-had-no-caveat.md)
- [AP1, AP4: a model's download stopped tokens, and was not retried](ap1-a-download-starved-the-fetch.md)
- [AP12: a schema's own `was_blocked` chose the wrong phone-days](ap12-a-schemas-own-was-blocked.md)
- [AP13: on a full disk, a pending upload was never sent again](ap13-a-full-disk-lost-a-pending-upload.md)
- [AP14: an opt-in that failed took effect at the next launch](ap14-a-failed-opt-in-took-effect.md)
- [AP15: a vault that seemed empty once cost a reinstalled app its token](ap15-a-vault-that-seemed-empty.md)
- [AP2, DL15: two folders with one vault, or a home that cannot be written, stopped all uploads](ap2-two-folders-one-vault.md)
- [AP30: turning domains off was lost while they were being turned on](ap30-a-refusal-was-lost.md)
- [AP31: a shared run downloaded no model](ap31-a-shared-run-had-no-download.md)
- [AP32: a home that became read-only stopped uploads without tokens](ap32-a-home-became-read-only.md)
- [AP5, AP11: the history lost events on a nearly full disk, and had no checksum](ap5-the-history-needed-too-much-room.md)
- [AP54: one untidy row let two stray quotation marks swallow the others](ap54-one-untidy-row-hid-a-stray-quote.md)
- [AP55: a new role dropped the provider's keys](ap55-a-new-role-dropped-the-providers-keys.md)
- [AP56: a multiple of a lower bound lost its "at least"](ap56-a-multiple-lost-its-mark.md)
- [AP6: a change of directory lost rows and an opt-out](ap6-a-relative-folder.md)
- [AP72: a late action counts in `uploads` again](ap72-a-late-action-counts-in-uploads.md)
- [AP8: phones that never answer a long job again were counted as able to](ap8-wiped-phones-in-a-long-job.md)
- [AP9, PH9: an opt-out could be forgotten, or forged by damage](ap9-consent-was-a-files-length.md)
- [CI1, FL2: lucky noise showed that all phones can answer](ci1-lucky-noise-showed-that-all-phones-can-answer.md)
- [CI2, FL1, FL3: a fleet's clock outran the servers](ci2-the-clock-outran-the-servers.md)
- [CI3: CI starved its own tests](ci3-ci-starved-its-own-tests.md)
- [CN10: commands succeeded though their output was lost](cn10-lost-output-was-success.md)
- [CN11: nobody could sign in if the provider offered only TLS 1.2](cn11-a-provider-with-tls-1-2.md)
- [CN15: different ids became one phone](cn15-ids-that-became-one-phone.md)
- [CN17: a cache gave a reader's answers to anyone](cn17-a-cache-kept-the-apis-answers.md)
- [CN19: the loader of exports merged versions 1.1 and 1.10](cn19-the-loader-merged-versions.md)
- [CN2, AN10: `COALESCE` on aggregates was dropped](cn2-coalesce-on-aggregates-was-dropped.md)
- [CN20: one series in Prometheus had two denominators](cn20-one-series-had-two-denominators.md)
- [CN3, CN9: an unverified address earned a role, and a service was refused for one that it lacked](cn3-an-unverified-address-earned-a-role.md)
- [CN30, CN31: two faults in the new refusals](cn30-a-sum-of-no-values-in-a-rate.md)
- [CN4: one stray byte garbled a whole file of events](cn4-a-stray-byte-garbled-a-file.md)
- [CN40, CN41: two faults that came with the fixes to events files](cn40-two-faults-in-the-new-reader.md)
- [CN5: two kinds of time were misread in silence](cn5-times-with-two-readings.md)
- [CN6, AN8, AN9: SQL that was accepted, and meant something else](cn6-sql-that-meant-something-else.md)
- [CN7, CN18: well-formed files were refused](cn7-good-files-were-refused.md)
- [CN8: good tokens were refused over how their keys were published](cn8-keys-as-providers-publish-them.md)
- [CS1: a rounded number lost its decimals in the console](cs1-a-rounded-number-lost-its-decimals.md)
- [CS2, CS4, CS5, CS12, CS16: jobs by `event_date` in the console](cs2-jobs-by-event-date-in-the-console.md)
- [CS21: a late answer changed the page](cs21-a-late-answer-changed-the-page.md)
- [CS3: a chart joined rates with different denominators](cs3-a-chart-mixed-denominators.md)
- [CS30, CS31: the console lacked marks that the API had](cs30-new-caveats-were-not-shown.md)
- [CS4b: a count per 1,000 reached below zero](cs4b-a-rate-reached-below-zero.md)
- [CS6: the command line took an interval's upper margin for both](cs6-a-comparison-took-the-upper-margin-for-both.md)
- [CS6: `±` was not the interval that was drawn](cs6-plus-or-minus-was-not-the-interval.md)
- [CS7, CS8, CS13, CS14, KD20: a job's state, length and cost were wrong or stale](cs7-a-jobs-state-was-wrong-or-stale.md)
- [CS9, CS10, CS15, CS17 to CS20: numbers stood under another's heading, filter or link](cs9-numbers-under-anothers-heading.md)
- [DL13: one dead relay of two cost phones their check-in](dl13-one-dead-relay.md)
- [DL14: a missing timetable cost a pending upload its events](dl14-a-lost-timetable-lost-an-upload.md)
- [DL17: the issuer's keys waited for its register](dl17-the-issuers-keys-waited.md)
- [DL20: a name gave its successor's release](dl20-a-name-gave-its-successors-release.md)
- [DL5: a keeper was ready before it could vote](dl5-a-keeper-was-ready-before-it-could-vote.md)
- [KD4, JO9, JN8: overload passed for a stall](kd4-overload-passed-for-a-stall.md)
- [Every role, with every sickness (DL5, DL16, RC4)](../every-role-every-sickness.md)
- [ED12: a long download never ended](ed12b-a-long-download-never-ended.md)
- [OP70, OP74: two more restores with no way out](op70-op74-two-more-restores.md)
- [KD7, JN26, KD28, JN27: limits that break no promise](../limits-that-break-no-promise.md)
- [DL9, DL18, DL21, DL22: failed reads counted as empty, and files were replaced in several ways](dl9-failed-reads-and-unsafe-writes.md)
- [ED12, ED6, ED4, ED10, ED7, RS9, DL16: what a relay failed to fetch, keep or pass on](ed12-a-relay-on-a-slow-line.md)
- [ED13, RS4, RS5: one replica with old tokens stopped every check-in](ed13-one-replica-with-old-tokens-stopped-everything.md)
- [ED2, ED3: the job that measures coverage refused other jobs, and could abort a front](ed2-ed3-the-job-that-measures-coverage.md)
- [ED30, AN31: the test for a NULL key tried every value](ed30-an31-every-value-was-tried-for-null.md)
- [ED5: a request outlived its token](ed5-a-request-outlived-its-token.md)
- [ED8, ED1: a reader's SQL took a front's memory, or its only turn to plan](ed8-sql-that-took-a-front-down.md)
- [FL5: the tour's wave could not be sealed in one slot](fl5-a-wave-could-not-be-sealed-in-one-slot.md)
- [FL7: tests struck servers that were still starting](fl7-tests-struck-servers-that-were-starting.md)
- [H15, AP10: uploads that were given up outside a check-in went unreported](h15-losses-outside-a-check-in.md)
- [H21, KD16: rates for each check-in read high after an outage, with no mark](h21-rates-read-high-after-an-outage.md)
- [JN15: one section that could not be counted stopped its shard for good](jn15-one-section-stopped-a-shard.md)
- [JN18: a weekly phone that ran before 03:00 dropped one day in seven](jn18-a-weekly-phone-dropped-a-day.md)
- [JN2: a running copy of a triple lost both sides' hours](jn2-a-running-copy-logged-losses.md)
- [JN30: one flipped bit in a format's number stopped a phone for good](jn30-a-flipped-format.md)
- [JO2: rows could not be saved while a server was slow](jo2-no-flush-while-a-server-is-slow.md)
- [JO4: one flipped bit lost every flushed row](jo4-a-flipped-bit-lost-the-state.md)
- [K20e: on a full disk, 64 writes leave no room for a warning](k20e-a-full-disks-64-blocks.md)
- [K20f, AP7: a task within a request hung, and Python swallowed Ctrl-C](k20f-a-task-within-a-request.md)
- [KD14: a few very busy phones fall outside the interval, unmarked](kd14-a-few-very-busy-phones.md)
- [KD15, CS11: the demo's phones kept no events overnight](kd15-the-demos-phones-kept-no-events.md)
- [KD19: the shipped rules missed outbreaks](kd19-the-rules-missed-outbreaks.md)
- [KD21: the console's audit command accused an honest log](kd21-the-audit-command-accused-an-honest-log.md)
- [KD22: after years, a list of releases timed out](kd22-a-list-of-releases-timed-out.md)
- [KD3, JN6: an action over three hours after its warning was never counted](kd3-late-actions.md)
- [KD10, JN1: events that had not counted were given up after seven days](kd10-carried-for-only-seven-days.md)
- [KD11, KD12 and others: what a phone cannot keep or know](kd11-what-a-phone-cannot-keep.md)
- [A column named `companion` gave Kotlin that did not compile](kotlin-companion.md)
- [ND50: an inquiry went to a gateway key that had been retired](nd50-an-inquiry-to-a-retired-gateway-key.md)
- [KD6: phones sealed for an hour that the ledger had closed as lost](kd6-sealing-for-a-lost-hour.md)
- [LG1, DL1: a wrong `peer_seed` brought back the first configuration](lg1-a-wrong-seed-brought-back-the-first-configuration.md)
- [LG2, DL6, RS10: slow witnesses stopped revocations, releases and the import](lg2-slow-witnesses.md)
- [ND72: commands failed while the keepers were seconds away](nd72-far-keepers-failed-commands.md)
- [ND71: the import went on without a front that ran, but was cut off](nd71-a-cut-off-fronts-settings.md)
- [OP80: one role that could not start stopped its whole machine](op80-one-role-stopped-its-machine.md)
- [OP83: a removed triple that a restore brought back held up its releases for ever](op83-a-removed-triple-came-back.md)
- [OP81, OP85, AP83: an unreadable disk, a missing key and a narrow line](op81-op85-ap83-three-small-faults.md)
- [FR1: a command waited out a frozen first front](fr1-a-command-waited-out-a-frozen-front.md)
- [MC1: the model gave a sealer three seconds for any amount of copying](mc1-the-model-timed-a-sealers-copying.md)
- [LG3, LG5, LG8, LG10, LG11, RS8, RS13, RC4, DL10, ED11: small faults around one sick machine](lg3-sick-peers-that-went-unheeded.md)
- [LG30: one leader's full disk took a sound job off the offers](lg30-a-full-disk-took-a-job-off-the-offers.md)
- [LG4: a flipped bit at the issuer ended the refilling of its copies](lg4-a-flipped-bit-ended-the-refilling.md)
- [LG7, DL8, JN12, RS6, RS7, RS2, RS15, RS19: old role tokens came back](lg7-old-role-tokens-came-back.md)
- [RS6, JN12, KD8, JN13: revocations waited for the log](rs6-kd8-revocations-waited-for-the-log.md)
- [KD1, JO1, JN3: links between servers were plain HTTP](kd1-links-were-plain-http.md)
- [OP50 to OP53, OP55: what TLS and its upgrade broke](op50-what-tls-broke.md)
- [KD30, JN24, JO6, A35: smaller gaps in privacy](kd30-jn24-jo6-a35-smaller-gaps-in-privacy.md)
- [ED9, JO10: strangers' connections](ed9-jo10-strangers-connections.md)
- [RS14: an old `admin/` dropped the marks of lost machines](rs14-an-old-folder-dropped-marks.md)
- [CN12, CN13, CN16: other people's caches, proxies and clients](cn12-caches-proxies-and-binary-http.md)
- [ND1: a node on an empty disk was ready without what it had confirmed](nd1-an-empty-disk-vouched-for-itself.md)
- [ND2: replacing a triple's machines one by one lost the open hours](nd2-replacements-lost-the-open-hours.md)
- [ND3: a node whose disk hung stayed ready](nd3-a-hung-disk-stayed-ready.md)
- [ND6: a replaced node woke up, took new keys, and logged saved hours as lost](nd6-a-replaced-node-woke-up.md)
- [ND8: healthy nodes paged for ever, and four alerts could never fire](nd8-healthy-nodes-paged-for-ever.md)
- [Three small faults of nodes](nodes-small-faults.md)
- [OP1, DL4: probes failed unseen, and every release was a day late](op1-probes-failed-unseen.md)
- [OP11: a reader's token could become a publisher's](op11-a-token-got-another-role.md)
- [OP2: nodes could not dial the first groups of a deployment from 0.1](op2-nodes-could-not-dial-the-first-groups.md)
- [OP3: the last triple could never be removed](op3-the-last-triple-could-not-be-removed.md)
- [OP30: a follower with a revoked token was ready](op30-a-follower-with-a-revoked-token-was-ready.md)
- [OP4: on nodes, an upgrade could not be taken back](op4-an-upgrade-could-not-be-taken-back.md)
- [OP5: `tally group add --core segments` accepted release 0.1's build](op5-nodes-were-given-a-build-they-cannot-run.md)
- [OP8: a replaced proposer outbid its replacement](op8-a-replaced-proposer-outbid-its-replacement.md)
- [OP9, OP10, OP12, OP13 and OP15: a change of the groups that follows another](op9-changes-that-follow-others.md)
- [PH1, JN19: phones that run at uneven hours skip days, and rates read high](ph1-uneven-runs-skip-days.md)
- [PH11: rows that waited to be carried were dropped with no error](ph11-carried-rows-dropped-in-silence.md)
- [PH13, PH14, PH15: uploads had events without their hours](ph14-events-without-their-hours.md)
- [PH2: the issuer could choose the moment of an upload](ph2-the-issuer-chose-the-moment.md)
- [PH3: a drained group was removed a day before its verdicts ended](ph3-a-group-was-removed-before-its-verdicts.md)
- [PH31, PH32: runs that were given to a fetch](ph31-a-weekly-phone-skipped-a-run.md)
- [PH33: a clock that was a day fast had the phone poll all day](ph33-a-fast-clock-polled-all-day.md)
- [PH4: a first upload erased two days, and said `saved`](ph4-a-first-upload-erased-two-days.md)
- [PH51 to PH53: what format 4 left open](ph51-what-format-4-left-open.md)
- [AP50, AP51: late actions that were dropped](ap50-late-actions-were-dropped.md)
- [AP52, AP58: a failed or late run cost the token](ap52-a-failed-run-cost-the-token.md)
- [AP53: an outage passed for a fast clock](ap53-an-outage-passed-for-a-fast-clock.md)
- [AP57: the day of an update was short, and unmarked](ap57-the-day-of-an-update-was-short.md)
- [PH40 to PH45: what the fixes of KD3, JN18 and PH6 got wrong](ph40-late-actions-counted-wrongly.md)
- [PH50: a count behind a `WHERE` lacks the few old phones, unmarked](ph50-old-phones-behind-a-where.md)
- [PH54: a later schema takes "at least" off a release](ph54-a-later-schema-takes-a-mark-off.md)
- [PH56: a well-quoted note of two lines was refused](ph56-a-well-quoted-note-was-refused.md)
- [PH5: weekly phones ran out of tokens](ph5-weekly-phones-ran-out-of-tokens.md)
- [PH6: after an update, older rows went only into a rate's denominator](ph6-old-rows-in-a-denominator.md)
- [PH7, DL12: `day-used` just after midnight skipped the day](ph7-day-used-skipped-a-day.md)
- [PH8, AP3: two accounts on one device sent one request, and spent one token](ph8-two-accounts-one-token.md)
- [PV1, PH10: the history hid an answer that was sent, and kept one that was not](pv1-the-history-hid-an-answer.md)
- [PV2, PV7: a reinstall or a restore with a slow clock gave a second budget](pv2-a-slow-clock-gave-a-second-budget.md)
- [PV3, PV5: recording a link, or loading a model, moved a check-in's next request](pv3-recording-moved-a-request.md)
- [PV4, PV6: a plan's bound on what a phone loses left jobs out](pv4-pv6-a-plans-bound-left-jobs-out.md)
- [RC2, DL19: a release's rates changed their denominator](rc2-dl19-a-rates-denominator-changed.md)
- [RC7: two nodes that could not reach the ledger stopped every receipt](rc7-two-cut-off-nodes-stopped-receipts.md)
- [RC9: behind a narrow line, a page of the log never fitted its timeout](rc9-a-page-of-the-log-never-fitted-its-timeout.md)
- [RS1, RC1, RS11, RS14: restores with no way out](rs1-restores-with-no-way-out.md)
- [RS12: listing a new endorser could make every phone refuse](rs12-a-new-endorser-made-every-phone-refuse.md)
- [RS16: a dead group that was drained took two more days with it](rs16-a-dead-group-took-later-hours.md)
- [RS17: on the last endorsed day, the lead went round and no slow draft ended](rs17-the-lead-went-round-during-a-sort.md)
- [RS18: the import took its endorsers from one replica's old file](rs18-the-import-took-an-old-files-endorsers.md)
- [JN11: the log's key can sign one size twice](jn11-one-size-signed-twice.md)
- [K8's rest: a spent token is forgotten with its group's disks](k8-a-spent-token-is-forgotten.md)
- [KD23: a far larger fleet was thought to lose a large job's release](kd23-a-large-fleet-gives-up-no-release.md)
- [KD32: openraft has fixes that are in no release](kd32-unreleased-fixes-in-openraft.md)
- [RS50: a fenced start trusted restored keepers](rs50-a-fenced-start-trusted-restored-keepers.md)
- [RS51: a forged entry gave up a release that was served](rs51-a-forged-entry-gave-up-a-release.md)
- [RS53: a stale write made a restored keeper vouch](rs53-a-stale-write-made-a-keeper-vouch.md)
- [RS20: no command could read a group's copy of the log](rs20-no-command-read-a-groups-log.md)
- [RS3: an import on empty disks dropped groups, tokens and columns](rs3-an-import-on-empty-disks-dropped-the-settings.md)
- [RS30: two ways out of a restore blocked each other](rs30-two-ways-out-blocked-each-other.md)
- [RC8: on nodes, receipts do await witnesses, once two keepers have restarted](rc8-receipts-await-witnesses-after-keepers-restart.md)
- [LG12, LG9, KD27, JO5: whose clocks may move witnessed time](lg12-whose-clocks-move-time.md)
- [RC52: nodes that were added again lost an hour to the last triple's open segments](rc52-the-last-triples-open-segments.md)
- [DL11: one build's enclave stopped another's uploads](dl11-one-builds-enclave-stopped-another.md)
- [LG6, RC54, RC12, RC50: proposers that called out of turn, or kept the lead](lg6-proposers-and-their-turns.md)
- [KD18: after a power cut, a silent node holds up releases](kd18-a-silent-node-holds-up-releases.md)
- [RC10: late retries for a far triple get no verdict while over 64 pages are in use](rc10-no-verdict-from-a-far-triple.md)
- [RC11: one proposer's fast clock makes a lost seal take hours that have not begun](rc11-a-fast-clock-dates-a-lost-seal.md)
- [AP16. An older model that is still offered keeps the room that the newest needs](ap16-an-older-model-keeps-the-room.md)
- [PV8: with typical noise and long releases, busy phones held whole answers back](pv8-long-releases-hold-answers-back.md)
- [PH30. Two accounts on one device still send the same token request (PH8 is only partly fixed; plain use)](ph30-a-409-links-two-accounts.md)
- [A hint in place of trials (PH8, PH30, PH52)](../a-hint-in-place-of-trials.md)
- [PH6b: an update of both the SDK and the schema put the old rows in a denominator](ph6b-rows-of-an-earlier-sdk.md)
- [KD3b: an action that the user came back to was never sent](kd3b-an-action-that-came-back.md)
- [AP16c: an attached model that had no room was downloaded every day](ap16c-an-attached-model-came-daily.md)
- [PV8b: an updated phone held a whole answer back a month later](pv8b-narrow-charges-from-before-an-update.md)
- [PH70: after the upgrade, an opt-out or a reinstall cost a phone its token](ph70-a-token-of-the-earlier-issuer.md)
- [PH72: with no home, the vault moved with the app's data](ph72-the-vault-moved-with-its-folder.md)
- [K4f: a change of mode passed for a restore](k4f-a-change-of-mode.md)
- [PH56b: a well-quoted note with "1,200" in it was refused](ph56b-prose-with-a-number.md)
- [AP84: the SDK copied a credential into a message for logs](ap84-a-credential-in-a-message.md)
- [JN19: days without a launch were left out of rates](jn19-days-without-a-launch.md)
- [AP70, AP16b: making room deleted a model that the app needed](ap70-a-model-was-deleted-in-vain.md)
- [AP52b: a run with no network used up the day's retries](ap52b-a-run-without-a-network-took-the-retries.md)
- [KD17, JN20: a host that lies can have an event counted three times](kd17-a-host-that-lies.md)
- [AP40. One flipped bit still loses flushed rows in silence (JO4 is only partly fixed; one fault; rare)](ap40-a-flipped-bit-passes-for-a-restore.md)
- [RC51: the audit called a lagging front a rollback](rc51-a-lagging-front-is-called-a-rollback.md)
- [RS54: a damaged file of revocations kept a replica down](rs54-a-damaged-file-of-revocations.md)
- [ND52: an upload for a later hour widens a loss of disks](nd52-an-upload-for-a-later-hour.md)
- [OP71: whole hours were marked `unverified`](op71-whole-hours-marked-unverified.md)
- [D26: on nodes, two uploads with one token are both told `saved`](d26-two-uploads-with-one-token.md)
- [OP73: nodes went on asking for a release that was given up](op73-nodes-ignored-a-give-up.md)
- [ND70, ND71, RC70: what three fixes left](nd70-nd71-rc70-three-rests.md)
- [RC70: one spent token spoiled an hour's verdicts](rc70-a-spent-token-spoiled-a-list.md)
- [JN24: nodes kept the counts of releases that were out](jn24-released-counts-were-kept.md)
- [ND70: keepers that restarted in turn, unnoticed, stopped receipts](nd70-keepers-that-restart-unnoticed.md)
- [OP84, and three more suspected faults in changing groups](four-suspected-faults-in-changing-groups.md)
- [OP86: the status passes while a Raft group cannot reach one keeper](op86-a-keeper-that-a-group-cannot-reach.md)
- [GU1, GU2: two gaps in giving up](gu1-two-gaps-in-giving-up.md)
- [JN14, JN34, JO12: stalls on starved cores](jn14-jn34-jo12-stalls-on-starved-cores.md)
- [FL10: three kinds of test that assumed too much](fl10-three-tests-that-assumed-too-much.md)
- [FL11: the fleet guessed which events an upload carried](fl11-the-fleet-guessed-what-was-carried.md)
- [FL12: the tour of `outside` stuck on a busy machine](fl12-the-tour-stuck-on-a-busy-machine.md)
- [OP72: replacing a node's machine needed the ledger that only that command can move](op72-the-ledger-that-only-it-can-move.md)
- [OP75: no rotation once a relay's folder had been handed away](op75-a-relays-folder-was-handed-away.md)
- [RC72: a retired job's later releases were said to come](rc72-a-retired-jobs-releases-stay-open.md)
- [AP80: a large model could not be published over a slow uplink](ap80-a-model-on-a-slow-uplink.md)
- [AP81: a retired job's whole days said that they had missed every hour](ap81-a-retired-jobs-days-missed-every-hour.md)
- [AP82: the API's export and the command's had different columns](ap82-two-exports-with-other-columns.md)
- [CS43 to CS45: Prometheus, sums and exports differed from the rest](cs43-prometheus-and-warnings-that-differed.md)
- [CS80: an open page of results missed that the schema had grown](cs80-an-open-page-misses-a-grown-schema.md)
- [CS40 to CS42: open pages went stale, and a difference had two sets of ends](cs40-open-pages-went-stale.md)
- [AN70 to AN75: what the census cannot tell](an70-an75-what-the-census-cannot-tell.md)
- [FL14: tests wanted the status to pass in a lost hour](fl14-a-test-wanted-a-lost-hour-to-pass.md)
- [FL15: a test raced the measuring of a slow line](fl15-a-test-raced-the-measuring-of-a-line.md)
- [FL13: an outage left less than an hour to retry in](fl13-less-than-an-hour-of-grace.md)
- [FL16: witnessed time stood still after a jump of a test's clock](fl16-a-jump-between-two-readings.md)
- [KD37, KD38, K23b, Z2, Z2b: excuses were wider than their faults](kd37-kd38-excuses-were-wider-than-their-faults.md)
- [KD33 to KD42: tests that had been eased](kd33-tests-that-had-been-eased.md)
- [VL1: a long job got no count of respondents after one was retired](vl1-a-retired-count-of-respondents.md)

### Found in `7b0cf15e` and since, or in their fixes
- [AS1: an average cut its two sides by different amounts](as1-an-average-cut-its-sides-unevenly.md)
- [AS10: a percentile's cohort was withheld at twice the size that the plan asked for](as10-a-percentiles-threshold.md)
- [AS11: the plan's width for the average of a large column was 200 times too large](as11-the-plans-width-for-a-large-column.md)
- [AS12: exports dropped the star of an incomplete day](as12-exports-dropped-the-star.md)
- [AS13, CA1: a count lacked late reports, and its release said that it had them](as13-late-reports-in-a-job-per-phone.md)
- [AS2: a trial's funnel went by the order of its file](as2-a-trials-funnel-went-by-the-files-order.md)
- [AS4: distinct phones were in the cohort that they had at their upload](as4-steps-in-the-wrong-cohort.md)
- [AS5: `a / (a + b)` was by rows in a job per phone](as5-a-rate-by-rows-in-a-job-per-phone.md)
- [AS6, FD17: a percentile of a signed column was far off near zero](as6-percentiles-of-signed-columns.md)
- [AS7, CA5: one column beyond 2^32 made jobs read "0% answered"](as7-a-schema-beyond-32-bits.md)
- [AS8: a final day's rate ignored the late phones that were withheld](as8-a-final-days-rate-ignored-late-phones.md)
- [AS9: a sum stopped at 2^63, with no mark](as9-a-sum-beyond-64-bits.md)
- [CA10: a sum for four days gave two days' total, with no mark](ca10-a-sum-beyond-its-job.md)
- [CA11: a full table lost a funnel's step](ca11-folding-changed-a-funnels-order.md)
- [CA13: arithmetic beside a percentile ignored its withheld classes](ca13-arithmetic-beside-a-percentile.md)
- [CA2, CA12: phones could not tell what some schemas added](ca2-a-name-added-before-others.md)
- [CA3: the mirror never wrote a day whose first instalment was not out](ca3-the-mirror-skipped-a-day.md)
- [CA4: a sum of `scans_seen` stopped at 1,000 an upload, and no result said so](ca4-a-check-in-counts-a-thousand-events.md)
- [CA6: active phone-days halved after an outage, with no caveat](ca6-a-job-per-phone-after-an-outage.md)
- [CA7: a daily count of distinct phones that reads an action was 11% low](ca7-daily-phones-that-wait-for-actions.md)
- [CA8: a sum's share took unmeasured days for 0%](ca8-unmeasured-days-counted-as-none.md)
- [CT3: an hour that ended the enclave as it was closed ended every node, again and again](ct3-one-hour-ended-every-node.md)
- [CT6, IN1, IN3: a node that had no keys drew uploads](ct6-in1-in3-a-node-without-keys-drew-uploads.md)
- [DC1: a front that restarted ended a running rollout](dc1-a-starting-front-ended-a-rollout.md)
- [DC10: a mirror kept numbers that it refused, and one name failed every run](dc10-a-mirror-kept-refused-numbers.md)
- [DC11, DS4: one refused release hid every job's alerts](dc11-one-refused-release-hid-every-alert.md)
- [DC12: a lead-in's hour was held to a limit on a day's total](dc12-a-lead-ins-hour-and-a-days-limit.md)
- [DC14: a small cohort's second outbreak raised no alert](dc14-a-second-outbreak-had-no-alert.md)
- [DC16: with 150 million phones, no job by domain could be created](dc16-no-job-by-domain-in-a-large-fleet.md)
- [DC2: amending a job dropped the alert of its last release](dc2-an-amendment-dropped-an-alert.md)
- [DC3: a renewing job excused its namesakes from the quota](dc3-a-renewing-job-excused-its-namesakes.md)
- [DC4, DC13: a widening or an amendment overtook a retirement](dc4-dc13-a-change-overtook-a-retirement.md)
- [DC5, DC6, PR3: a rollout's rates were open to other teams](dc5-dc6-pr3-a-rollouts-readers.md)
- [DC7, DC15: notes that could not be read were taken for none, and made-up ones were believed](dc7-a-mistyped-note-opened-a-job.md)
- [DC8, FD7, DS5, L18: a lower bound silenced an upper limit](dc8-fd7-a-lower-bound-silenced-a-limit.md)
- [DC9: a rollout could not start again that day, or go on at the same share](dc9-a-rollout-could-not-start-again.md)
- [FA1: an odd interval ended every front that has a webhook](fa1-an-odd-interval-ended-the-watcher.md)
- [FA3: a guarded share was refused, with a hint that could never fire](fa3-a-guarded-share-was-refused.md)
- [FA4: a limit that was put back joined two outbreaks](fa4-a-restored-limit-joined-two-outbreaks.md)
- [FD1: a limit never fired for a tail percentile](fd1-a-tail-percentile-never-fired.md)
- [FD12: one slow delivery held back all later alerts](fd12-a-slow-delivery-held-back-the-rest.md)
- [FD2: a tab that stayed open on a laptop checked in on one day in three](fd2-a-laptops-tab-skipped-days.md)
- [FD3: a frozen tab blocked every other, and an opt-out that was made there was lost](fd3-a-frozen-tab-lost-an-opt-out.md)
- [FD4: without `AbortSignal.any`, a page recorded but could never upload](fd4-no-upload-without-abortsignal-any.md)
- [FD5: `<=` and `>=` were read as `<` and `>`](fd5-a-limit-lost-its-equals-sign.md)
- [FD6: `percent > 20%` meant `percent > 0.2`](fd6-a-percent-sign-on-a-percentage.md)
- [IN4: a phone that had used a sandbox could not check in at the next deployment](in4-a-sandbox-barred-the-next-deployment.md)
- [IS1, M3: a thawed issuer took the register back from its replacement](is1-a-thawed-issuer-outbid-its-replacement.md)
- [LM1: one upload, sent again and again, filled every disk](lm1-one-upload-fills-the-disks.md)
- [LM2: after a short pause, a front sent every batch to all three nodes](lm2-every-batch-went-to-all-nodes.md)
- [LM3, M1: a front's queue served only phones that had left](lm3-m1-a-queue-for-phones-that-had-left.md)
- [LM4: callers that hung up made a relay hold 2 GB](lm4-a-relay-held-gigabytes-of-bundles.md)
- [LM6: after a slow spell on a relay's line, no bundle arrived whole again](lm6-no-bundle-arrived-whole.md)
- [OA1: a renewal brought back a list of readers that had been replaced](oa1-a-renewal-brought-back-old-readers.md)
- [PR1: one logged job let any reader abort every front](pr1-a-logged-job-aborted-every-front.md)
- [PR2: the audit said that a rollout counts "by control"](pr2-the-audit-hid-a-rollout.md)
- [RR1: reads that failed for two seconds lost an hour that every disk had](rr1-a-failed-read-was-taken-for-an-absent-batch.md)
- [RR5: a node that had asked nobody said that nobody had a slot's list](rr5-a-node-that-asked-nobody-said-no-list.md)
- [SD1: with full storage, a browser's opt-out had no effect](sd1-an-opt-out-with-full-storage.md)
- [SD10: apps that passed over the candidate counted in its arm](sd10-old-apps-counted-in-the-candidates-arm.md)
- [SD11: distinct phones read a quarter low in a job that did not start at midnight](sd11-distinct-phones-from-noon.md)
- [SD2: while a server was silent, no tab wrote a row](sd2-no-row-was-written-while-a-server-was-silent.md)
- [SD3: a browser dropped rows from a full store, and reported nothing](sd3-a-browser-dropped-rows-silently.md)
- [SD4: a page that was offline spent the day's tries for a token](sd4-an-offline-page-spent-its-tries.md)
- [SD5: a page's `fetchTokens` reached the issuer just after its upload](sd5-a-page-fetched-its-token-after-its-upload.md)
- [SD6: with two relays, a page gave up a request after 8 seconds](sd6-a-page-gave-up-a-slow-relay.md)
- [SD7: a tab from before the site's update erased the new page's rows](sd7-an-old-tab-erased-the-new-pages-rows.md)
- [SD9: a page that was visited every few days lost a visit's events at every token](sd9-rare-visits-lost-their-events.md)
- [UP1, UP2: tokens could not be rotated after a split, and commands overwrote the operator's lists](up1-up2-a-split-and-the-operators-lists.md)
- [UP7: a renewal dropped the notes that its ledger did not know](up7-a-renewal-dropped-notes.md)
- [WB3: a partial week or month named days that were not in its sum](wb3-a-sum-named-days-that-it-lacked.md)
- [WB4: a retired job's sum said that phones answered which were never asked](wb4-phones-that-were-never-asked.md)
- [WC1, WC2: an open page changed something else than it showed](wc1-wc2-an-open-page-changed-something-else.md)
- [WC3 to WC11, WB1, WB2: what the console misstated](wc3-wb1-what-the-console-misstated.md)
- [CA9: a job that had been amended away was "logged already"](ca9-a-job-that-was-amended-away-was-found.md)
- [CT1, IN2, CT2, CT5: a build and some releases waited for no good reason](ct1-in2-ct2-ct5-releases-and-builds-that-waited.md)
- [DS8: the SDKs failed over by different rules](ds8-failing-over-differed.md)
- [FC1: a link that was followed during a shared run stopped the whole visit's check-in](fc1-a-link-ended-a-shared-run.md)
- [FC2, FC3: an old withdrawal undid a later opt-in](fc2-fc3-an-old-withdrawal-undid-a-new-consent.md)
- [FC4, FC5: tabs of the earlier package counted rows twice, and missed a withdrawal](fc4-fc5-tabs-of-the-earlier-package.md)
- [FD10: only its owner could read the mirror of `tally release sync`](fd10-a-mirror-that-only-its-owner-could-read.md)
- [FD8, FD9, FD14: three departures from HTTP](fd8-fd9-fd14-departures-from-http.md)
- [IS2, IS3, RR4, UP3, UP5: phones got no token beside a healthy issuer](is2-is3-rr4-up3-up5-no-token-beside-a-healthy-issuer.md)
- [IS5, IS6: a replaced issuer that thaws after others have forgotten its successor](is5-is6-an-issuer-that-thaws-after-others-forget.md)
- [LA1: a backlog of releases took every node's only thread](la1-a-backlog-of-releases-took-the-thread.md)
- [LA2, LA3: more reads that failed, and what was made of that](la2-la3-reads-that-fail.md)
- [LM5, DS2: the public record held up a front's uploads](lm5-the-public-record-held-up-uploads.md)
- [OA5: a drained group was called finished while its machines were silent](oa5-a-silent-group-was-called-finished.md)
- [OA6: after a transfer, a job's new team could not end its pause](oa6-a-transfer-left-a-pause-behind.md)
- [OA7: a stage whose JSON had an escape was never rolled back](oa7-a-stage-with-an-escape-was-not-watched.md)
- [A deployment on one machine began a second log, and an endorser did not follow a move](one-machine-began-a-second-log.md)
- [PR5: a slow clock made the audit call an honest log stale](pr5-a-slow-clock-made-the-log-stale.md)
- [RR2, IS4, IS7: a standby signed what its own disk did not have](rr2-is4-is7-a-standby-signed-what-it-had-not-recorded.md)
- [RR3: restarting keepers in turn stopped receipts for a second at each](rr3-a-keeper-that-returned-was-not-named.md)
- [SD12: jobs were admitted for which phones' meters had no account](sd12-jobs-without-an-account.md)
- [SD8: a Python app that exited after a stopped run was aborted](sd8-a-python-app-was-aborted-at-exit.md)
- [UP4, UP6, OA2, OA3, OA4: procedures that failed in pairs](up4-up6-oa2-oa3-oa4-procedures-that-failed-in-pairs.md)
