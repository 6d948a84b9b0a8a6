# O3: phones went on sending to a retired build

Found by the independent review of `998b8ca`.

**How it showed.** After `tally upgrade` and `tally build retire`, every upload still went to the retired build 28 hours later, and `tally status` passed.

**Cause.** With tokens, today and tomorrow keep the groups of their first offers. The command replaced those lineups in a second step, and only if the build had a group
that was not drained yet. An upgrade has drained them all. The planner then had no usable key, logged nothing, and the old offers stayed current.

**Fix.** The second step is gone. A lineup that names a retired build is no longer settled, so the planner replaces those offers by itself, at once and without waiting for
a silent group. The retirement is one change to the directory, which no interruption can leave half done. The command refuses unless another group has keys for those days,
and returns only when no current offer names the build and every front and relay has followed the log that far. It says how long caches may keep the old offer.
`tally status` fails, and `tally_offer_whole` is 0, while a current offer names a retired build.

**Tests.** `a_build_that_is_retired_after_an_ordinary_upgrade_is_offered_no_more` in `commands`, and
`a_retired_build_leaves_its_places_vacant_on_the_days_that_are_settled` in `ledger`. The planted bug is `retired-build-keeps-its-lineup`.

**Cost.** A group that is silent at the moment of a retirement is left out of today and tomorrow. Since [K11](k11-a-token-counted-in-two-groups.md), no other group takes a retired one's place on those days.

## The attempt to break it

An independent review read the planner and the command. The command took a silent front for one that knew of the retirement, which is
[O3b](o3b-a-silent-front-was-taken-to-know-of-a-retirement.md). An upload that was sealed earlier still reached the build, which is
[O3c](o3c-a-retry-reached-a-retired-build.md).
