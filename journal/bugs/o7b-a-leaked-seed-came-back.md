# O7b: an old copy of the issuer's folder brought a leaked seed back

**How it showed.** The operator put a new seed first on the issuer's machine. When that machine was replaced from the copy under `machines/`, or the copy was
put over its folder, the leaked seed made the next run's key. If the new seed had made no key yet, nothing showed it. Also, `tally machine admit` still said to
copy a whole file of settings over the machine's own.

**Cause.** Only `issuer.toml` said which seed was the newest. The fix for O7 changed the advice, and nothing enforced it.

**Fix.** The issuer gives the ledger's directory a hash of its first seed as soon as it starts, and the directory keeps when it first heard of each. An issuer whose
first seed is not the newest makes no keys, and reports a problem. It still signs with the keys that are published. It checks through a write before it publishes,
since a read may be stale. `tally machine update` now also brings a chip's endorsements, and refuses the folder of another chip.

**Test.** `issuing::a_seed_that_was_replaced_makes_no_more_keys_when_an_old_configuration_comes_back` and
`mishaps::an_update_brings_a_machine_the_endorsements_of_its_own_chip_and_of_no_other`, in `commands`.

**Cost.** The directory has a new member, and each new key takes one more write. An operator who starts the issuer with a wrong seed cannot go back to the one
before: he must put a new one first, before the published keys run out. For other settings, see [O7c](o7c-old-credentials-came-back.md).

## The attempt to break it

A second review attacked it by reading, and ran nothing. A stale read of the directory lets no replaced seed make a key, and fronts give the seeds' hashes back to a ledger that has lost its disks.

It found one gap. The issuer reported only its first seed, so a loss of the ledger's disks and of every front's copy of the directory made the leaked seed unknown, and an old `issuer.toml` could then count as the newest.
The issuer now reports its later seeds too, as older ones, for as long as they are listed. `a_directory_that_has_forgotten_a_replaced_seed_learns_of_it_from_the_issuer` fails without that. A review of that change, by reading, found that seeds listed in the wrong order while the directory was lost
could mark the new one as old for good. A true time now outranks that mark. A spare seed that is listed behind a new first one still counts as replaced.
That is right, and [tokens.md](../../docs/tokens.md#keys) says so: it cannot be told from a replaced seed that the directory has forgotten, and it leaks with the same file. Promoting one makes `tally status` fail, and a new seed mends that.

The rule that a true time outranks zero was read by a second reviewer. It gives the same result in any order. But it let a stale read revive a seed, which is fixed as [O7f](o7f-a-stale-read-revived-a-seed.md).
By reading, a seed that is marked with zero also becomes the newest if it is started first while the directory is lost a second time and no front has given it back. The operator must then put a new seed first.
