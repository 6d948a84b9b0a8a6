# What a phone computes

**The problem.** A job could only count warnings that passed one test of each column. Engineers wanted rates, sums, percentiles,
buckets, `OR`, subtotals, other kinds of event and the age of an event. Each could have been a new field of the job's entry. But the
entry is decoded by the measured crates, so each would have needed a new aggregator build, and an older phone that met one would have
failed to decode the job and dropped the whole offer.

**Options**, weighed on paper.

- *A field for each feature*, such as a limit on rows, a column to sum and a table's name. It was the least change, and the most cases.
- *Derived columns, defined by a flat list of cases.* One mechanism, but still in the measured crates, and still fatal to old phones.
- *A list of required features beside the fields.* It tells a phone to skip a job only if the entry still decodes.
- **An opaque question.** Chosen. Aggregators need only the sizes of dimensions, the caps and the noise, and privacy rests on nothing
  else. So the rest became one string that they never read, and filters left the measured crates altogether.

The string is JSON rather than the entries' own encoding, because JSON can leave out what is not used. A job that uses no new feature
keeps the same text, so old phones answer it; one that does fails to parse, so they skip it. An auditor can also read it in the log.

**One expression type** serves for filters, buckets and counters. A counter adds the value of an expression, so `COUNTIF` and `SUM` are
the same thing, and a percentile is a row of `COUNTIF`s. Only two things did not fit. A rate needs both sides to count the same rows,
which became the expression `first`. A limit on rows for the whole job would have been simpler, but would have cut a count with a
higher bound that stood beside the rate. And `ROLLUP` changes which cohorts a row is in, so it is a flag. The front cannot make subtotals
by adding rows, since that misses the withheld ones.

**Skipping.** A missing column is NULL, and that was enough until there were rates: an old phone would add to the denominator and never
to the numerator. So a phone that lacks a column skips the job. A skipped job still draws on the day's allowance and the time for
counting. Otherwise the time of an upload would show the app's version, and whether its user names domains.

**Domains.** The first design put the hash of a suffix list in the job. That lets the operator choose the list, and with `*.evil.example`
as a suffix he would get the subdomain, which can name the recipient. The list is compiled into the app instead. Apps of different ages
may then split a new suffix's domains differently, which costs only accuracy. A link is cut down when it is recorded, and again when it
is packed. Hosts must be in ASCII, because converting them would add Unicode tables to the SDK that every platform already has.

With `new-scam-domains.sql`, the phones' counting and the aggregators' noise, a domain that 900 phones named at random times of a day was
found on 3,000 of 3,000 simulated days. One that 99 phones named in a single release never was, as the threshold on true counts ensures.

**The age of an event.** An hourly release holds a whole day of its phones' warnings, so a wave that began an hour ago is a small part
of it. `waves-by-category.sql` therefore counts only `hours_ago <= 1`. In 200 simulated hours each, the busiest calm hour of a category
with a quarter of the warnings read 939, and the quietest hour of a tripling read 2,137, in the release that is due three hours after it began.

**Estimating the present.** The manual first told engineers to multiply the cohort `hours_ago = 1` by 24. That is right only within one UTC day. An event from before
midnight may have been uploaded already, so in the hour after midnight the factor is 24.5, and for older events it is far larger. The front now works out the exact share
for each hour and age, and gives the result as a measure. Against 4 million simulated events on the SDK's schedule, its interval covered the truth at least 94% of the time.
