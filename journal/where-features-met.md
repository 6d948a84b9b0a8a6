# Where features met

Teams, alerts, rollouts, lead-ins, pauses and rates per phone were built side by side, and each passed its own tests. Someone who wrote none of them then tried them in pairs. Every fault found was between two.

| Pair | What happened | Now |
|---|---|---|
| A pause and a rollout's stage | Phones left the stage, and sent its rates nothing. Those showed a tenth of their uploads, with "100% answered" and no mark | A rollout's jobs cannot be paused |
| A pause or `job retire`, and a guard | The candidate ran on unguarded | Both are refused, and name `tally rollout back` |
| A lead-in and the budget's report | It gave the lead-in's epsilon, 0.19, for a job of 1 | It gives the job's and the lead-in's together |
| A lead-in and an alert's limit | Fifteen hourly releases were ignored | A limit is watched in releases of any length |
| An amendment and a pause | The paused job resumed, and was still listed as paused | The list goes by the amendment. That has no test of its own |
| A rate per phone and a weekly release | The column `phones` read 600,115 for 400,000 phones | It is named `active_phone_days` |

For the first, we could have paused a rollout's jobs together. Its verdict would then rest on days with gaps, and phones would change models for an unrelated incident, so we refused it.

**Left as they are.** A job whose SQL says `owner = 'tally'` cannot be paused. `tally job show` omits readers that a job has inherited. `tally job plan --amend` passes for a rollout's job, whose amendment is then refused.
