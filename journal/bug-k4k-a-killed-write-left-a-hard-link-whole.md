# K4k: a killed write leaves the old state whole in a hard link

If the process is killed between the rename and the emptying of the old file, a hard link keeps that file whole, and no later write can reach it. [K4b's page](bug-k4b-a-restored-folder-gave-a-second-budget.md) noted this, but it had no test, and the README said that every restore of files is noticed.
`known_issue_k4k_a_hard_link_to_a_state_that_a_killed_write_replaced_is_not_believed` shows it, with the killed write made by hand.

Systems without times of creation notice it, since the next write frees every old stamp. A stamp on every system may therefore close it. That has not been tried.
