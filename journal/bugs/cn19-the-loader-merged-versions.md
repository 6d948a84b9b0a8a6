# CN19: the loader of exports merged versions 1.1 and 1.10

**Found by** an independent test of `0a02a54c`.

**It showed** as one row of 2,035 phones from `examples/load_releases.py`, for two versions of 1,000 each.

**Cause.** It let pandas and DuckDB infer the dimension's type.

**Fix.** It reads the dimension as text.

**Test.** `the_loader_of_exports_keeps_names_that_look_like_numbers_apart`.

**Cost.** From a CSV file, labels that are numbers are sorted as text.
