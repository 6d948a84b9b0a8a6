"""Loads a job's releases in pandas and in DuckDB, and sums one column by one dimension.

    tally release export warnings-by-region --format parquet > releases.parquet
    python examples/load_releases.py releases.parquet region warnings

It needs pandas, pyarrow and duckdb. A .csv or .jsonl file gives the same answer.
"""

import sys

import duckdb
import pandas

path, dimension, column = sys.argv[1:]
TIMES = ["release_start", "release_end"]

if path.endswith(".parquet"):
    releases = pandas.read_parquet(path)
    table = duckdb.read_parquet(path)
elif path.endswith(".csv"):
    # Or else Namibia, NA, would be a missing value, and version 1.10 would be 1.1.
    releases = pandas.read_csv(path, parse_dates=TIMES, keep_default_na=False, dtype={dimension: str})
    table = duckdb.read_csv(path, dtype={dimension: "VARCHAR"})
else:
    releases = pandas.read_json(path, lines=True, convert_dates=TIMES, dtype={dimension: str})
    table = duckdb.read_json(path)

# A ROLLUP's subtotals would count each cohort again.
releases = releases[releases.subtotal == 0].copy()

# Estimates share some of their error, and the wide totals that they are made from do not. `tally release sum` uses both
# totals, and so is more precise than this.
if f"{column}_wide" in releases:
    column = f"{column}_wide"

# Noise is independent from row to row, so the margins of a sum add in squares. A withheld cohort has no row, so a
# sum is of what was released.
releases["squared"] = (releases[f"{column}_high"] - releases[column]) ** 2
sums = releases.groupby(dimension).agg(total=(column, "sum"), squared=("squared", "sum"), end=("release_end", "max"))
for label, row in sums.iterrows():
    print(f"pandas: {label} {row.total} ± {row.squared**0.5:.0f} up to {row.end:%Y-%m-%d %H:%M}")

duckdb.sql("SET TimeZone = 'UTC'")
query = f"""
    SELECT "{dimension}", sum("{column}"), sqrt(sum(("{column}_high" - "{column}") ^ 2)),
           strftime(max(release_end), '%Y-%m-%d %H:%M')
    FROM export WHERE subtotal = 0 GROUP BY 1 ORDER BY 1
"""
for label, total, margin, end in table.query("export", query).fetchall():
    print(f"DuckDB: {label} {total} ± {margin:.0f} up to {end}")
