# K2i: a group could hold a key without the uploads that another history had saved under it

**How it showed.** On the state machine, in three ways. Each released an hour without its one acknowledged upload, and with no mark. None was tried on real processes.

1. A key was committed and used. The group was rolled back to before it had any key, and the command that added the key then arrived again, as it might from a replica that was frozen.
2. A copy of a group inherited a key that was never committed, reached the ledger first, and used it. The group judged the copy's watermark, and only then committed the key.
3. A group started on empty disks and made a key. A copy of it reached the ledger first and used the key. Then a start with a lower number took over the register, so the group saw only that one's watermark.

**Cause.** A doubt gives up the slots of the keys that are held at the time, and a start with no keys doubts no earlier start. Both assume that no other history has used a key that this one adds later. Nothing enforced that.

**Fix.** The state adds a key only in the generation that it was drawn for, and only if it has not read that key in the ledger (`State::may_add_key`). So whoever else holds the key descends from that generation, and has a higher number.
A start with no keys that reads the first watermark of a generation with a higher number, before it has read its own, now doubts that generation.

**Tests.** In `aggregator-host`, in the same order: `f13_a_key_that_was_lost_with_its_counts_does_not_come_back_by_a_late_command`, `f13_a_key_that_a_copy_has_used_is_not_taken_as_new`
and `f13_a_start_from_empty_disks_doubts_a_copy_of_itself_that_overtook_it`. Each failed with a short release when its part of the fix was taken out, and passes with it. The planted bug is `lost-key-comes-back`.

**Cost.** The command that adds an upload key names a generation, which changes the format of the aggregators' Raft log. A request for a key that meets a cold start must be made again.
A group that starts on empty disks with its clock behind also gives up the slots of its new key that have begun. It already gave up those of its old key.

## The attempt to break it

The planted bug was applied by hand, beside others, and its test failed. The rest was only read, and nothing was found. A cold start does number its generation above the one that it inherits, whatever the clock says.
These orders were followed through: the empty start restarts before it reads the ledger; it reads its own first watermark before the copy's; it adds the key after its slots were given up; and a group that is shut out commits a key that its copy has used.
In each, the key is refused or its slots are given up.
