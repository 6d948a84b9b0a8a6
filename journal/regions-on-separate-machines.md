# Three regions and eight triples, on separate machines

## The questions
1. Does a region's loss, at 30,000 whole check-ins a second, keep every promise under real power cuts and a real network? A whole phone costs the generator about 1 ms, and its servers 0.5 ms. That is 45 busy cores, and one machine has 32.
2. Do eight triples save at least 85% of eight times what one does? On one machine they would share its cores and its disk, with each other and with the generator.

**Neither has been run.** `workloads/lost-region.toml` and `tally fleet --share` are meant for the first. `tally load` is meant for the second, with `hours = 4` in its file for a slower clock.
