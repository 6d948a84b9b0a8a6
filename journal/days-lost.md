# Measuring the days that phones lose

## The problem
The fleet reported how many check-ins were told `saved`. That said nothing of the events of the others, and it could not lose a request after sealing it. Now that a phone carries
the events of a refused upload into its next, a check-in that was not saved may still count, and a wrong verdict would count it twice.

## What is followed
The fleet notes, for each check-in, the uploads that held its events. It takes them from the phone's own `held_uploads`, and the judge says which uploads counted. A check-in is lost if none of
its uploads counted and the phone no longer holds it, or has held it through two days without a fault.

The judge does not take the phone's word for what it carried. The history's rows are those that the phone really sealed, the exact totals are checked against them, and an upload that shares
even one warning with the one before is recorded as carrying it.

## Figures
Debug build, four cores of a busy machine, one run each, on the core with Raft. `workloads/late-retries.toml` has 22,550 check-ins in 8 days. Each attempt after a failed one comes up to 24 hours later.

| Uploads that never arrive; receipts lost | The SDK's retries within one run | Saved | Lost | Still held |
|---|---|---|---|---|
| 10%; 10% | off | 90.3% | 152 (0.67%) | 400 |
| 10%; 10% | on, as shipped | 99.5% | **2 (0.009%)** | 16 |
| 30%; 20% | on | 93.9% | 35 (0.16%) | 294 |

So verdicts and carrying alone leave 0.67% of the 9.7% that were not saved, and the retries within a run remove nearly all of that. The aim of 0.1% is met on the first network and missed on the second.
The fleet's losses are independent from one try to the next. A real phone that has no signal is likely to have none three seconds later, so the truth lies between the first two rows.

A day is lost if the upload's key is erased before any retry gets an answer, which is 24 to 47 hours after its slot, or if three uploads in a row are refused. The runs did not tell these apart.

A review's workload, with the front down three times and retries up to six hours late, lost 201 of 6,074 days on 0.1. It now loses none, with the retries within a run off: 240 were refused, and were held when its half day ended.

## Why the fleet does not retry within a run by default
Every fault test's counts of attempts, and its timing, would change meaning. The SDK's own tests cover those retries, and `retry.at_once` turns them on here.
