# K4, E6: installing the app again gave a running job a second budget

Found by the independent review of `998b8ca`.

**How it showed.** Three installations on one phone gave a job of epsilon 4 a ρ of 0.375, where it allows 0.1995. P2 had been reworded to speak of
installations, and so hid it.

**Cause.** Only the phone's meter keeps a job within its budget, and a new installation began with an empty one.

**Fix.** At its first timely view, a phone stores the later of the witnessed slot and its own clock's. It skips every job that had begun by then,
unless that job's budget pays for every bound on every day, which it works out in the meter's own integers. It answers such a job from the next day on.
Simulated phones are marked as first installations, and an app's tests can call `test_backdate_installation`.

P2 and P3 are as strong as the requirements again. The outside judge has its rule `noise-affords-the-budget` back, for every job but the one that
chooses its own noise. A workload's job can now choose its noise too, so that meters run under the fleet's faults
(`meters_keep_a_job_within_its_budget_while_receipts_are_lost_and_servers_fail`).

**Tests**, in the phone's `metering`: `installing_the_app_again_gives_a_running_job_no_second_budget`,
`neither_a_stale_view_nor_an_opt_out_makes_a_new_installation_older_than_a_job` and
`a_new_installation_answers_a_running_job_from_its_second_day_if_the_noise_covers_the_worst_case`. In `outside/`:
`test_no_job_passes_its_budget_when_the_app_is_installed_again`.

**Cost.** Counts leave out the phones that were installed during the job, and the plan says so. One real phone was installed on each of a job's 28 days. They
missed 406 uploads to a metered job, and 28 to one with noise for the worst case. So if 0.1% of the fleet installs the app each day, the first job is 1.5% short on average and
2.8% on its last day, and the second 0.1%. The loss grows with a job's length.
The limit on all jobs together is still for one installation.

## The attempt to break it

By reading, neither a stale view nor the loss of the state file backdates an installation whose clock is right. Two faults were found. A copy of the phone's folder, restored later, paid
a running job's budget again in a test. That is [K4b](k4b-a-restored-folder-gave-a-second-budget.md). And only the plan said that late installations are left out, so `tally release get` and the console now say it beside each result.
