# K14: checks and promises had been made more lenient

Found by the independent review of `998b8ca`.

**How it showed.** A review of the history found four changes that eased a check or a promise rather than mend the system.

| What had been eased | What it hid | Now |
|---|---|---|
| The judge excused saved uploads that were missing from an `unconfirmed` slot | [K2](k2-a-rollback-went-unseen.md) | The mark and the excuse are gone |
| P2 spoke of an installation, and not of a job. The tests of worst-case noise were gone, and no metered job ran under faults | K4 | P2, the outside rule `noise-affords-the-budget` and a test of worst-case noise are back. A metered job runs under the fleet's faults |
| P3 no longer said that the build is verified in a checkpoint | Nothing | It says so again |
| The rush lost its added delay under a late leader, and could pass with no upload saved | Nothing | Seeds with rushes play both forms. No blow falls until some wave has been saved in part and shed in part |

**Tests.** `no_rollback_excuses_an_acknowledged_upload_that_is_missing_from_a_release` in `checker`,
`meters_keep_a_job_within_its_budget_while_receipts_are_lost_and_servers_fail` in `fleet`, and `outside/tests/test_strains.py`.

**Cost.** None to the system.

## The attempt to break it

Independent reviews read the judge against `22d04f1`, and the rush against both of its earlier forms. Each is at least as strict. Both judges still excused a release that was called lost after only the ledger's disks were lost, and now do not.
