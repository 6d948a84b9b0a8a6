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
- **`Ann` and `ann`** stay two phones, since identifiers in base 64 differ by case.

## The check

Mechanical variants of three samples, 166 in all, gave the same result or an error that named the row, except where the variant had changed a phone's name or a value.
