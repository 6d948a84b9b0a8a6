# N9: the example script added subtotals to cohorts

Found by the independent review of `998b8ca`.

**How it showed.** `examples/load_releases.py` printed 66,703 for a model whose subtotal was 33,932.

**Cause.** In an export, only an empty cell told a subtotal from a cohort, and the script did not look.

**Fix.** Exports have a column `subtotal`, and the script leaves those rows out.

**Test.** `an_engineer_reads_rates_subtotals_percentiles_and_domains` runs the script on a `ROLLUP`, in all three formats.

**Cost.** Exports have one more column.

## The attempt to break it

By reading only. Both the pandas and the DuckDB sums leave subtotals out.
