# DC3: a renewing job excused its namesakes from the quota

An independent test of `7b0cf15e` found it, in plain use.

**How it showed.** A team with a quota of 45% held 77%, and another team's first job was refused. It had scheduled a renewing job for next month, and ran one of that name now. A renewing job's own lead-in passed a full quota too.

**The cause.** A job that costs no more than the renewing job of its name needs no room, so that a team over its quota can still make a job cheaper. Nothing asked whether the renewing job held anything then.

**The fix.** The excuse is only for a job that starts once the renewing one has, and never for a lead-in. Nor is it for a job that cannot be paused in place of one that can, whose room an incident's job may have.

**The cost.** None was measured, since the check does no more work.

**The tests** are `a_job_that_will_renew_next_month_excuses_no_namesake_from_the_quota_now` and `a_job_that_renews_gets_no_lead_in_while_its_teams_quota_is_full`, in the front's `terms_tests.rs`.
