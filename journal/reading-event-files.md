# Reading people's files of events

**The problem.** The same seven events were saved in 102 ordinary ways, and given to `tally job try --events`. 56 were read rightly, 37 were refused, and 9 gave another answer, mostly with
exit status 0. A pipe lost its first four bytes, because the path was opened twice. Times in a column named `timestamp` were merged into one day. Rows of `Warnings` were dropped, an open quotation mark swallowed
the rest of a file, one old date became "the fullest release", and an `INTERVAL` column that the job did not read aborted the program. A month of 36 million events ran out of 8 GB.

The faults had three causes. The reader turned every column into text, it assumed one spelling of everything, and nothing added up the rows that it had passed over.

## Who does the reading

| Part | Chosen | Others considered |
|---|---|---|
| The whole | Small libraries, one for each part | DuckDB or Polars inside `tally-lab`. Not built: either is a very large build for one option of one command |
| Delimiter and encoding | `csv-nose` on the first 64 KiB, and `encoding_rs` to decode | `qsv-sniffer` and `csv-sniffer`, not tried: `csv-nose` tells the encoding in the same call |
| Compression | `niffler` | Its xz decoder is for a single stream, so `liblzma`'s own is called for xz |
| Parquet | The `parquet` crate's reader of columns | Its reader of rows is what aborted. Its Arrow reader would add six crates to the build |
| Dates | `jiff`, which was there already, with a list of formats | `parse_datetime` needs a second version of `jiff`, which `deny.toml` forbids. `qsv-dateparser` and `dtparse` bring `chrono`, and take the order of day and month as a preference, where an error is wanted. None was run |

A release builds `tally` apart from `tally-lab`, so none of this is in the production binary.

## What no library could decide

- **An open quotation mark.** `csv` ends the cell at the end of the file, with no error. A last row is therefore added to the text, and must come out as a row. If a later quotation mark closes the cell,
  the sign is that each of its lines would be a whole row. A row may take 4 MiB, so that such a cell cannot take all memory.
- **The heading** is the row, of the first 50, that names most of the table's columns. A sniffer does not know the schema.
- **`03/01/2030`** keeps both readings until some row has only one. With none it is refused. Dots put the day first.
- **A time under another name.** Taking any column of dates would have taken `installed_on`. So a usual name is taken, and said; any other column of dates is an error that asks for `--time-column` or `--one-day`.
  Numbers under another name could be anything, so there the report only says that all rows were one day's.
- **`NA`** is Namibia if the schema lists it, and otherwise NULL.
- **A stray date.** Starting the job so that its life covers the fullest day would still let a stray date split a week in two. So each day with events is tried as the start, and the earliest that gives the fullest release wins.
- **A domain of over 48 characters** does not fit in a cohort's key, so phones abbreviate it. Compressing names would fit some, but no code fits every label of 63 characters in 256 bits, and a scammer chooses the name.
  A trial has the file, so it shows the whole name, which can be looked up there, and says how a real release would spell it.
- **`Ann` and `ann`** stay two phones, since identifiers in base 64 differ by case.

## Rows that were counted twice, and commas

A compacted Delta table, and a folder with a link `latest`, each gave 22 where 11 was right. `5,000` between semicolons was read as five thousand.

| Case | Chosen | Not chosen |
|---|---|---|
| A table with a log | It is refused, also from above, or through a partition or a link | Replaying Delta's JSON commits. That is right only until the table has checkpoints, deletion vectors or renamed columns, and each other format needs a reader of its own. One line of SQL exports any of them |
| Links | A file is its device and inode. Of its paths, the one with most partitions is kept, and two that disagree are refused | Not following links, which would drop the files of a folder that is made of them |
| Copies | Equal bytes, or one name in two forms, are refused if both have rows and no partition tells them apart | Skipping one, since two equal shards may both be meant. Comparing events, since files that differ only in unread columns would match |
| `5,000`, `5.250` | Both readings are made. The one that is usual with that delimiter is taken only if the other is no value of the column | Trusting the delimiter alone: some spreadsheets write decimal commas in quoted cells between commas. Learning from other rows, as for dates: `934` beside `5,000` proves nothing |

The old rule took any groups of three for thousands, so it also read `1234,000` as 1,234,000 and `,500` as 500. One guess is left: `"5,250"` between commas, in a column of integers, is 5,250.

## Time and memory

An event is 16 bytes: a 64-bit hash of its phone, its hour and its number. Each column that the job reads adds 4, as a place in a list of that column's values. A table of the phones' names would have been the largest thing in memory,
and the chance that any two of 36 million phones share a hash is 1 in 28,000. Events are sorted by phone and counted on every core, and a phone that has no upload in the release is passed over.

The file had 5 million rows of one day, with seven columns and phones drawn from 3.3 million. The job had four bounded counts by `sender`. DuckDB 2.0.1, started from Python, grouped by phone, day and sender, capped each count at 3, and summed.
All ran on the same four cores of an AMD EPYC, on a machine whose load was 75 to 160 on 32 cores, so the times are rough. **Tally was the `dev` build**, with its own code at `opt-level = 1` and `parquet` at 0.

| | CSV: time | processor | memory | Parquet: time | processor | memory |
|---|---|---|---|---|---|---|
| 0.1, one run | 37.5 s | 37.4 s | 1,756 MB | 48.7 s | 48.8 s | 1,763 MB |
| Now, two runs | 11.4, 12.7 s | 27.5, 29.3 s | 201 MB | 11.9, 12.9 s | 27.8, 31.7 s | 195 MB |
| DuckDB, two runs | 1.6, 1.9 s | 3.8, 4.5 s | 900 MB | 0.8, 1.0 s | 2.2, 2.5 s | 746 MB |

36 million rows of 30 days, 1.9 GB of CSV, took 45.6 s and 1,138 MB, with the address space limited to 4 GiB.

That was 7 times DuckDB's time for CSV, and 14 for Parquet, against an aim of 2. `Row::get` took 19% of it, since events in the order of their hashes read their columns at random.

### A second pass

`taskset -c 0-3 tools/time-trial target/release/tally-lab` makes such a file, and checks each run's true counts, and the share that the bounds cut, against DuckDB's. These are release builds reading CSV, on four cores of an idle AMD EPYC.
Each change was timed by taking it out of the final code.

| | Three runs, in seconds | Gain of the change, by medians |
|---|---|---|
| DuckDB | 1.29, 1.47, 1.50 | |
| Before | 6.86, 7.10, 6.37 | |
| **After** | 2.97, 3.01, 3.09 | |
| Without gathering the columns after the sort | 4.02, 4.04, 4.36 | 1.0 s |
| Without taking a plain count's truth from the phone's own counts, which spares a second evaluation | 3.94, 3.90, 3.98 | 0.9 s |
| Without using every core for phones' hashes, times and the aggregator's scan | 3.20, 3.71, 3.63 | 0.6 s |
| Without metering and packing equal uploads once | 3.20, 3.29, 2.96 | 0.3 s, which is within the runs' spread |

A parser of its own for the commonest form of time, a quicker hash for cohorts and two clones fewer were not timed apart.

**The aim is just missed for CSV, at 2.05 times by medians, and well missed for Parquet, at 4.8.** The build that was timed also decoded Parquet's columns in parallel, and failed on a sound file: the library's readers share the file's position.
That change was taken out. The final code was then timed on three cores of a busy machine: CSV again took 2.05 times DuckDB's time, and Parquet took 9.38, 5.01 and 5.46 s against 1.13, 1.74 and 0.92. Its cells still go through text on one thread.

By estimate, memory is no limit: the file is about 270 MB, or 0.03 s at 10 GB/s. At 4 cycles a byte to parse, and 200 a row to hash, sort and count, four cores at 3 GHz would need 0.2 s. So the trial is 15 times from that,
and DuckDB 7. What is left to try: each Parquet column with a file position and a type of its own, and evaluating each distinct row once, since the phones' code looks up every column and counter by name.

36 million rows of one day, all in one release, took 1.3 GB and 77 s as Parquet, in the `dev` build on three busy cores, with the address space limited to 4 GiB.

## The check

Mechanical variants of three samples, 166 in all, gave the same result or an error that named the row, except where the variant had changed a phone's name or a value.

Of 23 variants of a job, 21 gave the same plan, and an empty file and one with colour codes were refused. Of 30 of a schema and 26 of a topology, 13 and 12 gave the same result. The rest were refused, for invalid TOML,
or a name or value that was changed or missing.

Of 1,500 Parquet files with one byte changed, one made the library panic. A release build aborts on a panic, so it cannot be caught, and a hook gives the error. The same 1,500 then gave 660 errors and 840 answers.
Those answers were not compared with the clean file's: these files have no checksums, so a changed value is just another value.

## What is guessed, and what is refused

- `hours_ago` follows from `time`, and `was_blocked` and `was_reported` from `action`. A domain's cell may hold a whole link. For steps, the rows of one hour are taken in the file's order.
- Titles, empty rows and repeated headings are skipped. UTF-16 needs a byte order mark.
- A time is ISO 8601, as BigQuery or a spreadsheet writes it, or a Unix time since September 2001. `03.01.2030` is in January, and `03/01/2030` is refused unless another row shows the order.
- `5,000` and `5.000` are refused if the column allows both readings, and so is `5,250` unless commas separate the cells.
- A folder's files are read once each, however many links lead to them. A file beside its copy is refused.
