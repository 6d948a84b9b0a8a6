# IN4: a phone that had used a sandbox could not check in at the next deployment

**Found by** an independent test of `7b0cf15e`.

**How it showed.** After four check-ins in a sandbox, a new installation at the same path said `day-used`, in another sandbox and in a real deployment.

**The cause.** A sandbox leaps a day for each upload. The phone wrote those future days into its vault, which outlasts the app.

**The fix.** A sandbox's phone uses no vault. That had been done by the time of the report, whose script passes.

**The cost.** None.

**The test.** `one_phones_events_are_released_day_after_day_but_only_if_its_app_asks_for_a_sandbox` counts the vaults.
