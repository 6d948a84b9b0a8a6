# O12: two changes of the gateway's key in two days failed every later audit

Found by the independent review of `998b8ca`.

**How it showed.** Five days on, the audit still said that one day had been given 3 gateway keys.

**Cause.** The audit allows two keys a day, and nothing kept the ledger from offering a third.

**Fix.** The planner leaves a day that has had two keys with the later of them. It does so rather than the command, because a key takes effect whenever the
ledger is restarted. Fronts keep every key that a recent or coming offer names.

**Tests.** `a_third_gateway_key_waits_for_a_day_that_has_not_had_two` in `ledger`.

**Cost.** Such a change waits for up to two days.

## The attempt to break it

By reading: a third key, a return to the first, and a gateway that is turned off. No day is given three.
