# O7f: a stale read could make a replaced seed the newest

**How it showed.** It was found by reading, and then shown against a stand-in for the ledger. The directory marked a leaked seed as replaced with the time zero. An issuer started with that seed first, and read the directory
from a replica that lagged. It then took its seed for the newest.

**Cause.** The issuer gave a time to any first seed that its read did not show. That was harmless while the earliest time held, but [a true time now outranks zero](o7b-a-leaked-seed-came-back.md).

**Fix.** If a read lacks its first seed, the issuer asks again through a write, whose answer is current.

**Test.** `a_stale_read_does_not_make_a_seed_whose_time_was_forgotten_the_newest` in `issuer`. Without the fix the issuer did not say that its seed was replaced.

**Cost.** One more write for each new seed.

## The attempt to break it

A seed that had never run was marked with the time zero, every copy of the directory was lost, and the issuer started with that seed first. With the logging of replaced seeds taken out, the test
`settings_that_never_ran_stay_out_after_every_copy_of_the_directory_is_lost` failed. With it, which is the fix of [O7g](o7g-a-lost-directory-forgot-what-was-replaced.md), the seed counts as replaced. No real replica was made to lag.
By reading, a first seed that is deleted from the file before the issuer has ever run, and not listed behind the new one, is unknown to the ledger and counts as new if it comes back.
