# G5, K21: one endorser could fill the log, and past 1 GiB no front could start

Found by the independent review of `998b8ca`.

**How it showed.** The log took 31 MB of one endorser's junk in a minute. A follower that was served a correct log of 1.01 GiB said that it did not hash to its
checkpoint.

**Cause.** Nothing limited what an endorser, a publisher or an engineer could add. A follower gave up after 1 GiB, and checked that part against the whole
checkpoint.

**Fix.** Whatever is written through a front comes from a daily quota in the ledger's replicated state, so no race or choice of front gets round it. Each
endorser has one of its own, and jobs, files, and builds and models have one each ([the figures](../../docs/api.md#quotas)). Releases that a front gives back are
free. A follower now reads as many entries as a witnessed checkpoint has, and no more. Strangers at a witness are bounded as
[G1](g1-a-burst-deadlocks-a-witness.md) says.

**Tests.** In `ledger`: `one_endorser_can_add_only_so_much_in_a_day_and_takes_nothing_from_the_others`, and
`a_follower_that_starts_afresh_can_read_a_log_of_over_a_gibibyte`, which is ignored for the memory that it takes.

**Cost.** A bad endorser can still add 48 MB a year. Engineers share one quota, so one can use up the others' day. The ledger's commands and snapshots have new
formats.

## The attempt to break it

By reading: sending a logged endorsement again takes nothing from its endorser's quota, a refused command charges nothing, and the quotas are in the snapshot.
Nothing was found beyond the costs above.
Blobs in flight were not bounded, which is fixed as [G5b](g5b-callers-with-a-token-held-any-number-of-blobs.md).
