# M4: five machines reported a loss with only two bad disks

Found by the independent review of `998b8ca`.

**How it showed.** E is declared lost and replaced, and the replacement reaches only the leader. With one more disk empty and the leader lost, the others reported a loss, although two disks held everything. A random walk found it.

**Cause.** Only a call from E withdrew the declaration, so the others still counted its disk as gone.

**Fix.** A machine also withdraws it when it applies a membership that names a new id of that machine, other than an empty seat (`Standing::note_admissions`). That can only make a cold start wait for more.

**Tests.** `a_machine_that_was_replaced_and_has_caught_up_no_longer_counts_as_lost` in `replica`'s `group`, and `walks_of_five_machines_lose_nothing` in `model`.

**Cost.** A declaration that is made while an earlier admission of that machine is still being applied may have to be repeated.

## The attempt to break it

By reading only. A machine withdraws the declaration when it applies the admission, and one that is restoring a checkpoint applies it late. But a declaration counts only if every machine that answers still holds it. Nothing was found.
