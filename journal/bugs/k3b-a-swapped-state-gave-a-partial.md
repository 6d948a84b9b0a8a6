# K3b: a host that swapped two states had today's counts given to a retired chip

**How it showed.** In an attempt to break [K3's fix](k3-a-retired-chip-got-todays-keys.md), a chip whose endorsements ended yesterday was given today's exact partial aggregate.

**Cause.** The enclave looked at the state twice: once for the key's day, and once for the counts. The host names states, and can replace one between the two. An empty state knows no key's day, and so objected to nothing.

**Fix.** Both are read under one lock, from one state.

**Test.** `a_state_that_is_swapped_during_a_request_gives_a_retired_chip_no_partial` in `aggregator`.

**Cost.** None.

## The attempt to break it

A second review attacked it by reading, and ran nothing. It looked for the same double reading in snapshots, intake, drafting and revealing. A snapshot checks and captures in one reading, and the others check each day against the sealing key or take only public facts from the state. It found no fault.
