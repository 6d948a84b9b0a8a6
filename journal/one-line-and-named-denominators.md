# One line for each release, and denominators in names

## The problem

A first use of `259f7c71` found three things that were documented, and misled all the same.

- `warnings_per_1000` had three denominators. In the demo, India and Brazil read 1,031 and 973 in a daily release, and 450 and 201 in a six-hourly one. The first divided by
  each region's phone-days, and the second by the whole fleet's check-ins. The guide said to compare them.
- `warnings_per_hour_per_1000` read 0.23 for a region whose phones see 1.25, since it too divides by the whole fleet.
- One row came with five paragraphs of warnings. None had a size, and the CSV had only their names.

## Denominators

| Option | Outcome |
|---|---|
| Keep one name, with a `denominator` column beside it | That was the design. Nobody read the second column, and it did not tell a region's phone-days from the fleet's |
| Rename the column in each release by what it has | An export's columns would depend on its rows |
| **Name it by the job alone, and leave it empty when it is not measured** | Chosen. The console lost a state, "other denominator", and the code that chose a chart's kind |

The cost is that a short release has no rate until something measures its phone-days. `_per_1000` stays for programs, fallback and all.

The estimate for each hour became `_per_hour_per_1000_fleet_phones`. A region's own would need that region's check-ins in each hour, and was not built. The rate by region's phone-days compares regions.

Three things would have broken programs, and shaped the rest:

- New columns go last. In an export of several jobs that means after *every* job's old columns, or a second job's count called `answered` would have lost its name to the new column.
- Prometheus has the new names in the label `column` of a new metric. In `tally_result` they would have fired the shipped alert twice, and a new label would have renamed any dimension of that name.
- A partial row has its own metric. As `tally_result_caveat` it would have repeated the release's series in a job with no dimensions.

## The headline

It is worked out from the report whenever that is shown, so nothing is stored, and the command, the front and a trial share it.

Only some caveats have a size. Ranking by size alone would put 1% of missed hours above a job that may be miscompiled. A fixed order would put any bound above a lost week. So a caveat
without a size ranks as 100% if numbers may be wrong, 10% if they are lower bounds, 0 if it is only hypothetical, and otherwise 1%. Those figures are judgement. They choose
what the line names and nothing else, and the line says "of unknown size". A trial knows the truth, so it gives `bounded` and `may_hold_back` their sizes.

## A trial blamed the bounds

A job that selected only a rate was told that "the bounds on each phone cut 24.0%", and how to cut less, though its intervals held the truth. With no count selected, the trial
reported on `uploads`. A phone draws one of its cohorts, and weights every count to make up for that but `uploads`. It now reports on the counts behind the job's first number. The same
trial printed "none" for the true value of an estimate for each hour, because it looked that up under the name with `_per_1000`. It now goes by the formula.

## Ranking caveats that have no size

Where nothing measures a caveat, numbers that may be wrong rank above any size, and lower bounds as 10%. `shared_limit`, `older_apps` and `may_be_outgrown` rank as nothing, and the rest as 1%.
