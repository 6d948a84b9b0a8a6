# X7b: encapsulated retries for one group that was down made a relay refuse every group's phones

**How it showed.** With 3,750 encapsulated retries waiting for a dead group, the relay refused views, although the other group was idle.

**Cause.** The relay cannot see the group of an encapsulated upload, so it took one group's queue for everyone's.

**Fix.** A front knows. When it refuses an encapsulated request because every group on offer is backed up, the refusal has `"every_group": true`.
The relay sheds load for its encapsulated backlog only within a second of such a refusal. That refusal is made before the request is opened, so it says nothing of any upload.

**Tests**, in `attacks`: `fronts::a_group_that_is_down_holds_up_only_its_own_phones_if_they_encapsulate`, which saw 3 of 20 views refused without the fix, and `a_relay_sheds_load_if_encapsulated_uploads_wait_for_every_group` for the opposite case.

**Cost.** One more member in one refusal. If only some groups, or the fronts themselves, are overloaded with encapsulated uploads, the excess is refused as uploads and not as views.

## The attempt to break it
By reading, a front that lies with `every_group` can only bring back the old shedding, and not during an offer's minute. While the relay sheds, few uploads reach a front, so its word can lapse after a second, and views
are then served until the next refusal. Both tests of X7 still demand that none of 40 views is refused, under the same load, and letting the minute pass keeps them from passing for the wrong reason.
