# The phone's limits

**The problem.** The operator can log any number of jobs, each honest about its own epsilon. Their costs add up, and only the
phone is placed to refuse the sum.

**Options**, weighed on paper.

- *A lifetime budget kept on the phone.* It runs out, after which the phone is silent for good, and it is more state that an
  opt-out could not wipe.
- *A cap on the sum of the live jobs' total ρ.* Fresh one-day jobs spend the whole cap every day, while 28-day jobs are
  charged 28 days' worth for each.
- **A cap on one upload's cost, the sum of ρ/days.** Chosen. A job's noise is calibrated so that one upload costs at most that,
  and a phone seals one upload a day, so the cap needs no memory at all. It bounds the rate of loss, not the total: `n` days
  cost at most `n` times the cap.

The default of 0.25 a day fits 35 jobs of ε = 4, δ = 1e-9 over 28 days; a test holds that figure. It is a policy, chosen to
leave room above 20 such jobs, and not derived from anything.

Jobs draw on the cap in the offer's order, whether or not the phone has anything to tell them. Charging only those that it
answers would let more through, but one job's section would then depend on another's content, which neither's noise pays for.

A job over the limits gets an empty section, since apps with different limits must be able to share an offer. A job whose
integers are false spoils the whole offer: no honest operator logs one.

`Limits::would_accept` asks for the whole sum to fit in the job's busiest slot. That is stricter than the phone's rule, and so
holds in whatever order an offer lists the jobs.

**Later.** The daily cap remains, but fell to 0.007125, and each phone now also has a meter: see [metering.md](metering.md).
