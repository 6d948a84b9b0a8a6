# What engineers are told, and what they are stopped from doing

The ledger is for good: a job cannot be edited, and what it spends is not refunded. Each choice here follows from
that. They were weighed on paper; none needed a measurement.

**Creating a job twice.** A job's id is its hash, so a repeated request is harmless. A repeated *command* is not:
a file with no `start` begins at the next round time, so a day later it is a different job, and phones would pay for
both. Demanding a `start` would make every example file expire. Instead `tally job create` looks for an
overlapping job of the same name, compiles the file at that job's start, and compares ids. Equal means "logged
already"; different is refused.

**Who applies the phones' limits.** The front refuses only what could never work: a bad job, a past start, an
upload too large. Limits belong to phones, and simulated phones have their own, so the check against the default
limits is in the command. Two engineers who create jobs at the same moment can both pass it; phones then drop one.

**"Spent".** Summing each release's epsilon overstates the cost, and counting releases understates it. The figure
shown is the worst phone's: on each day it uploads into one window, at worst the one that has paid most; those
parts of rho add up, and are converted once. So a one-day job shows its whole budget spent after its first
release, which looks wrong and is right.

**Charged is not released.** A release's entry is logged before its numbers may leave the aggregators. Going by
the ledger alone, a listing would say "released" of something that cannot yet be fetched, so the front also looks
in the blob store, and remembers what it has found there.

**Withheld cohorts** get no row in any format. An empty cell becomes a zero in the first spreadsheet that it
meets, and a sparse job has too many to list. Their number is given instead.
