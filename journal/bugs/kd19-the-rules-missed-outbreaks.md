# KD19: the shipped rules missed outbreaks

**Found** by an independent trial, in which they never fired for a tenfold outbreak in Nigeria, or a threefold one in India.

**Causes.** A low end had to pass three times the usual high end, which no threefold rise can do. [Intervals that allow for a wave](../intervals-for-each-cohort.md) would have made that far worse. A cohort that first appeared below three times the threshold became its own baseline.

**Fix.** A low end must pass twice the usual estimate, plus the usual margin below it. For a count that is truly zero, that is still about four standard deviations. A cohort that has been withheld all week, in a job that is three days old, fires as soon as it is surely over the threshold.

**Tests.** The last two of `deploy/result-alerts.test.yml`. Its first took a rise from 0–100 to 250–350 for noise, and has one to 140–240 instead. **Cost:** smaller rises make tickets. The rate of false alarms was not measured on a fleet.
