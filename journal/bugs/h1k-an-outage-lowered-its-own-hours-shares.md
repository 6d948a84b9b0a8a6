# H1k: a lasting outage was not marked in hours whose share was too low

**How it showed.** A deployment was launched at noon, and half of its fleet was shut out from 22:00 on its third day. From the fifth day on, the last two hours of every day had no mark, so their estimates for each hour would have been half of the truth.
With a loss of 6%, an outage that began in any of that day's last 20 hours left some hours unmarked.

**Cause.** An hour was short only if it was below its own share of the whole fleet, and the shares are medians over the full days. A day that loses only its last hours is still full.
Since [H1i](h1i-a-pile-was-no-evidence.md) the day of the launch does not count towards the shares, so the median was the lower of two days, and the outage set its own hours' shares. Partial outages in the same hours of four full days lower them too.

**Fix.** Whatever its share, an hour is short if the day before and the last 24 hours both lacked over 5% of the whole fleet.

**Test.** `a_lasting_outage_is_marked_also_in_hours_that_had_few_uploads_on_the_full_days` failed without the fix, on its first case.

**Cost.** After a day that lacked over 5% of the fleet, marks can last up to 24 hours beyond the outage, also for jobs that only count check-ins.

## The attempt to break it

An independent review ran the model that [H1l's page](h1l-a-pile-in-a-quiet-hour.md) describes. With 10,000 or more uploads an hour, a flat fleet that was steady or shrank by 0.4% a day had no mark after its first day.
By reading, the new rule only adds marks, and only where two spans of 24 hours each lacked over 5% of the fleet. It reads no hour beyond the release's own. The judges of the fleet, of `outside/` and of `promises/` do not read these marks, so no false mark can change a verdict. Nothing was found.
